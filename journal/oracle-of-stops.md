# One oracle for all stops

## The problem

Outside tests found 48 bugs of stops in 0.8.0, while its swarms of stops passed. Each of those swarms varies one feature, and excuses what the code does. `buttons/swarm.rs` sends only clients' trips, never binds by `braked`, and stops judging a leaver. `growing/swarm.rs` never retires a set's last member. Neither backdates a stop. Most of the bugs need two features that meet.

One more case in each old swarm would have kept their excuses. So `crates/tidegate/tests/turns/oracle` is a new swarm. Its judge was written from the manual and from the four rules that 0.9.0 gives stops, without the code that carries or ends them:

1. A stop is one value, and a resume counts from when it was decided.
2. One table for each actor says what stands.
3. A trip's stop is owed until a leader has logged it.
4. Success needs a word, and a word lapses.

## What it checks

It sees calls, outcomes, what gateways were handed, and the listings.

**A move is handed over only if every stop that binds the machine has a resume that may end it, was decided later, and could reach it.** A resume's "release the brake" counts as a move. The gateway has 100 ms of grace.

**Every stop can be ended.** After a calm, `stops` must list every stop that binds, with its holder and set. The trial then sends the resumes that the rows name. The list must be empty afterwards, and every machine must move.

| Kind of violation | Meaning |
|---|---|
| `Moved/FLAW/GROUND` | A gateway got a move under a stop. |
| `Unlisted/GROUND` | A stop binds, and its machine has no row of that kind. |
| `Mislisted/GROUND` | No row names the holder, key or set that the stop needs. |
| `Unending/Machine`, `Unending/Set` | A row outlives the resume that it names. |
| `Still` | Nothing is listed, and a machine does not move. |
| `Panic` | The product panicked, or an `apply`, an `unpark` or a listing never finished. |

| Ground | The stop binds because |
|---|---|
| `Delivered`, `Braked` | its sender was told so of this machine |
| `SetDelivered`, `SetBraked` | its sender was told so of a whole set that has the machine |
| `Joined`, `Added` | the machine entered a set that had it |
| `Calm` | it is a trip's, its sender lives, and there was no fault for 5 s |
| `Default` | it is that of a crash, a birth, a parking or a restore |

The flaw is that of the latest resume: `OlderResume`, `FailedResume`, `ResumeBeforeEntry`, `OtherKind`, `OtherHolder`, `OtherScope`, `OtherButton`, or else `NoResume`. That is a guess at the culprit, so the story lists every resume with its flaw.

A stop that is only known as braked may lose its holder in three cases, until it is delivered or a calm has passed. Its gateway was replaced, its fields are over 200 bytes, or the machine was not surely in the set. The first two are a known limit of rule 1, and the third is in brakes.md.

## What it draws

| | Drawn | Not drawn |
|---|---|---|
| Stop | trip, no trip, declared, ordinary, grouped; backdated, overdue, repeated, large | a group that mixes a stop with a move; stops to endpoints; a default for each set |
| Sender | operator, buttons, a key that cannot resume, keys that name one set, ordinary and safety turns, timers, alarms, revoked keys, retired actors, clients with an old layout | spawned actors |
| Scope | machine, fixed, dynamic, several at once, empty | sets of 64 shards, which go through relays |
| Pairing | none, plain, sender, field, key, `from`, permit, heartbeat; for all machines or one dynamic set | shared rules |
| Change | join, leave, cross, add, move, park, retire, new endpoint, second gateway, edit of the pairing, restore | new zones and shards; edits of trips; edits in a full stop |
| Fault | a sender that reaches nobody, one node or only fallback nodes; no quorum; a node, a zone or all without power; parted zones; loss; an island with gateways; crashes of gateways and senders | slow and lost disks |

The simulator cannot reach these at all:

- An upgrade, since it runs one build.
- A parking that outlasts a restore, since it has no files beside the data.
- The threads of a real `Client` and the commands. The oracle works out `not_braked` and reads the listing from the same answers as they do. The restart hold is released at once.

## It fails on 0.8.0

These are runs of 7da2bb0e's protocol with only its version numbers raised. `RULES` leaves out the draws and the demands that only another rule meets.

```sh
RULES=3 SEEDS=12..13 cargo test -p tidegate --test turns oracle::chosen -- --ignored --nocapture
```

| `RULES` | Failed, of seeds 0..100 | Kinds, each with its first seed |
|---|---|---|
| 0 | 0 | |
| 1 | 21 | `Moved/OlderResume` 10, `Moved/OtherHolder` 7, `Moved/NoResume/Default` 66, `Moved/ResumeBeforeEntry` 11 |
| 2 | 27 | `Mislisted` 4, `Moved/OlderResume` 7, `Moved/OtherButton` 9, `Moved/OtherHolder` 42, `Unlisted` 43, `Moved/OtherScope` 49, `Moved/OtherKind` 75, `Unending/Machine` 90 |
| 3 | 17 | `Moved/NoResume/Calm` 12 |
| 4 | 36 | `Moved/NoResume/Braked` 2, `Unending/Set` 31 |

The swarm shortens a story by leaving out each step that the failure does not need. Below, repeats and other carts' outcomes are cut too. Times are in seconds.

Rule 1, seed 7. The stops are paired by sender, and a stop that only trips loses its sender:

```text
2.800 for 1.706s, nodes [1, 2] are paused
2.857 #4 stop of cart 1 from stop-only (by a, within 20ms); cart 1 Refused(expired); cart 1 braked at 2.864
11.796 `stops` lists [stop at cart 1] [stop of the berth]
11.796 #5 resume of cart 1 from operator (by a); cart 1 Delivered at 11.798
11.798 cart 1 is handed Unbrake. #4 binds it since 2.864 (Braked). #5 is OtherHolder.
```

Rule 2, seed 11. One button ends another's stop:

```text
2.800 for 65ms, button-2 cannot send to nodes [0, 1, 2]
2.805 #4 stop of the yard from button-2 (by b, within 50ms); cart 2 Delivered at 2.807; cart 2 braked at 2.811
9.282 #5 resume of the yard from button-1 (by a, within 20ms); cart 2 Delivered at 9.283
9.284 cart 2 is handed Unbrake. #4 binds it since 2.807 (Delivered). #5 is OtherButton.
```

Rule 3, seed 12. A stop expires in its sender:

```text
2.803 for 1.628s, button-2 cannot reach nodes [0, 1, 2, 3, 4, 5]
2.811 #5 stop of the yard from button-2 (by b, within 20ms, large); cart 2 Refused(expired)
10.036 cart 2 is handed Creep. #5 binds it since 9.431 (Calm).
```

Rule 4, seed 2. A gateway that has been replaced still says that its machine has braked:

```text
3.400 for 9.853s, node 0, button-1 and the gateways of carts [0] are cut off together
3.402 a second gateway of cart 0 starts
10.753 #5 resume of cart 0 from operator (by default); cart 0 Delivered at 10.755
11.053 #9 stop of cart 0 from button-1 (by b, within 20ms); cart 0 Refused(expired); cart 0 braked at 11.057
11.665 cart 0 is handed Creep. #9 binds it since 11.057 (Braked).
```

Three failures of rule 2 had no outside script:

- Seed 75. A resume of one kind releases the brake while a stop of another kind stands.
- Seed 7. With no trip, a resume timer from before a stop undoes it, if the actor is outside the dynamic set whose interlock pairs those kinds.
- Seed 90. A machine that is added to a fixed set gets a member's stop of a dynamic set as a stop of the fixed one. A key that names only the dynamic set can never end it.

## False alarms

The story of one failure of each kind was read. Three were the oracle's own fault:

- Gateways ran on through a restore, and got no further command. backups.md says so, and says to restart them. That failed 26 of 300 seeds.
- An isolated replica trips machines that have not joined the set. The oracle wanted the stop's holder there too.
- An ordinary stop skipped a machine that was not yet born. That is a violation, but rule 2 alone does not mend it.

A fourth came with seeds 10231 and 10390 of `RULES=1234`. A stop that is no trip went to an empty dynamic set, 2 and 350 ms after `apply` had begun to add its first member. The sender was told that the set was empty, and the machine was born stopped. A joiner gets no earlier stop but a trip's, so the judge no longer binds an unborn machine by such a stop.

Drafts of the rules were a second test of the judge. With rules 1 and 3, all of seeds 0..1000 of `RULES=13` passed. With rule 2, 44 of seeds 0..1100 of `RULES=2` failed, all with the kinds of seeds 75 and 7 above.

At first only 4% of the seeds failed rule 3 or rule 4, because a later resume ended most lost stops before a calm could show them. So two seeds in three now have what one rule is about. For those two rules that is a stop in a fault as the last step.

## The rules together

| Product | `RULES` | Seeds | Failed | Kinds, with their seeds |
|---|---|---|---|---|
| a1ca9a05 | 123 | 0..200 | 3 | `Moved/OlderResume/Delivered` 35 and 132, `Mislisted/Braked` 177 |
| 27fdb0e8 | 123 | 0..4000 | 7 | `Moved/OtherKind/SetDelivered` 419, `Mislisted/Calm` 2306, `Moved/NoResume/Calm` 1248 and 2276, `Unending/Machine` 1656, 2577 and 2620 |
| 27fdb0e8 | 1234 | 0..2000 | 1 | `Mislisted/Delivered` 1026 |
| 576d0035, with oracle-3 and oracle-4 fixed | 123 | 0..3000 | 5 | `Moved/NoResume/Calm` 1248 and 2276, `Unending/Machine` 1656, 2577 and 2620 |

Seeds 35 and 177 were bugs that 4e2a8aaf mends. A resume from a timer's turn counted as knowing of its own actor's later stop, and a stop from within a full outage passed for one that a resume had ended. Seed 132 has passed since, but its story was not read.

The stories of the other eight were read, and none was taken for a false alarm. The judge is unchanged.

| Seeds | Bug | Status |
|---|---|---|
| 1248, 2276 | [oracle-1](bugs/0.8.0/oracle-1.md) | fixed |
| 1656, 2577, 2620 | [oracle-2](bugs/0.8.0/oracle-2.md) | fixed |
| 419 | [oracle-3](bugs/0.8.0/oracle-3.md) | fixed |
| 2306 | [oracle-4](bugs/0.8.0/oracle-4.md) | fixed |
| 1026 | [oracle-5](bugs/0.8.0/oracle-5.md) | fixed |

The first guess at oracle-1 was that any takeover loses the stop. A story that killed the sender's leader during the outage passed.

Seeds 10000..19000 of `RULES=1234` then ran on three builds, while fixes were made. So they are not a clean run of 10,000.

| Seeds | Outcome |
|---|---|
| 10231, 10390, 13909 | The fourth false alarm |
| 11487, 13298, 13361, 17702 | They pass with the later fixes, [oracle-6](bugs/0.8.0/oracle-6.md) among them. |
| 12507 | It concerns a late stop, and has passed since. Why was not traced. |
| 13457 | [late-2](bugs/0.8.0/late-2.md), fixed |
| 17843 | The oracle added a cart to a fixed set that had become empty, which `apply` refuses. It no longer does. |
| 18435 | [oracle-7](bugs/0.8.0/oracle-7.md), fixed since |

Of seeds 20000..24500, on one build from before the fixes of late stops, only 21398 failed, as `Mislisted/Calm`. An actor's stop met a partition during an `apply`, and one cart got no row of it. That looks like oracle-1, but was not traced.

## A fifth rule

[A stop counts from its date](stops-by-date.md). `RULES=5` adds three draws, and leaves those of the other rules as they were:

- A key sends a job that waits, and then a stop. The job must never move the machine once that stop has arrived, whatever resumes there are (`Moved/EarlierJob`).
- A button is held down, while the operator resumes and a member leaves. A late stop now binds those who have left a dynamic set since it was given.
- A stop follows an addition by up to 2 s.

On the code from before that rule, 19 of seeds 0..400 of `RULES=35` fail as `Moved/EarlierJob/Calm`. With [late-4](bugs/0.8.0/late-4.md) put back, 5 of 0..1100 fail as `Moved/NoResume/Calm`.

The excuse of the fourth false alarm ended 2 s after `apply`. The foreman now watches for each new cart's first turn, and the manual's rule has replaced the excuse: a stop that is no trip, and is older than a machine, binds that if a member is under it at its birth. That also covers seed 100453 of `RULES=12345`, where the only member was resumed before the birth. `the_judge_believes_that_a_set_is_empty_only_until_its_new_member_lives` plants a false `NotAMember` 1 ms after a birth.

Of seeds 200000..204000 of `RULES=12345`, three then failed:

| Seed | Story | Outcome |
|---|---|---|
| 201667 | A member had a resume of its own, joined its set again, and then got an older late stop of that set. The resume voided it. | The product now treats it as any joiner, for whom an earlier resume voids no stop of the set. |
| 202224 | A stopped member joined again. A timer that was set after the stop resumed it during that join. | A false alarm. The judge allows a resume that sets out during the join, if the machine had the stop before. |
| 202999 | A stop was delivered after its machine had left the set, and the set's rule did not pair it. | A false alarm. By the manual that rule holds for no turn after the leave. |

On the code of c2d27495, before its last rebase, the 10,000 fresh seeds 300000..310000 of `RULES=12345` pass. The oracle does not find [bollard-7](bugs/0.8.0/bollard-7.md) or [bollard-9](bugs/0.8.0/bollard-9.md), which are open.

## Cost

A seed takes 0.2 to 0.3 s of one core in the profile `quick`, with no hot spot. So 10,000 take about 13 minutes on three cores. CI runs 40 seeds for each rule, and 40 for none.
