# Checking 0.8.0's rules on records

0.8.0 adds three rules that a machine's safety rests on: every stop brakes and nothing older follows, no machine restarts by itself, and a
zone is stopped while any of its stops stands. It also adds ids, topics and the online backup. Their authors test them mostly in the
simulator. A model that wrote none of that code checked them on real processes, from the manual and the public interfaces.
[The record check's page](../testing/bugs/records/README.md) says which check judges which promise. All runs shared four cores, two to four
at a time and often beside a build, so nothing here measures speed.

## Why a new list of rounds

The witness already had gateways, so the first plan was to add the three rules to it. Two things spoke against that. Its stop handler always
sends a brake and its cranes have one endpoint each, which leaves out most of rule 1. And it finds the turns that counted by following each
actor's last state backwards, which fails once disks go back unnoticed: the very case that rule 2 is for.

So `records/machines` trusts no state. Each command carries the time at which its handler began, and the zone that its carrier had surely
joined. A command that is handed over comes from a turn that counted, so no trace is needed. A button knows only that its stop ran between the
send and the outcome. The price is that the checks are looser than the promise:

- An older move fails only 500 ms after the stop's outcome, which is the manual's bound for slow confirmations. Each round also prints the latest that it saw.
- Any resume that a holder has tried ends its stop for the judge, even one that was refused.
- A stop that two or three disks have lost no longer counts once the operator has given the order.
- It has no endpoint that two shards share, and no stop that an actor or an alarm raises. The witness has such stops.

A runtime that moved nothing would pass all that. So each round begins and ends by driving every machine, with no order but those that were due.

## Each rule's test fails on 0.7.0

Seed 1, 60 s each, with the same actors built on 37a9d457. A figure is the cases that failed, of those that were judged.

| profile | on 0.7.0 |
|---|---|
| `stops` | `move_overtakes_brake` 141 of 621, `stop_never_brakes` 2 of 41, `moves_after_stop` 10 of 1,240 moves. The latest came 1,356 ms after its stop's outcome. |
| `restarts` | `moves_before_order` 29 of 44 |
| `buttons` | `joiner_moves` 3 of 50, `moves_after_crash` 1 of 4 |

`joiner_moves` and `moves_after_crash` went on failing on 0.8.0's code until their rules were written, and have not failed since.

## The old checks had fallen behind

The record check still had 0.6.0's rules. Its first four rounds all failed, and one of them had failed so while 0.7.0's own program ran.
Each excuse below is a sentence of the manual, and is no wider than it.

| check | what it now allows |
|---|---|
| `needless_doubt` | A closed interlock or held machine from a restore until the operator's release, which the rounds now give |
| `needless_supersession`, `false_superseded` | A safety resume gives way to any stop of its actor, and an actor's to a restore. A permit gives way to a restore, and to an edit of its rule's revocations. |
| `false_superseded` | An ordinary turn's declared stop may leave behind what a safety turn sent up to 50 ms later, and supersede that. |
| `moves_on_older_restart`, `moves_on_older_permit`, `lost_opening_untold`, `stale_resume` | One turn may plan a stop and a later resume by two timers. |

Upgrades now begin on 0.7.0 and not on 0.5.0, so the exceptions for the time before an upgrade are gone.

## Finds

| find | how | state |
|---|---|---|
| [A first start could be held](bugs/first-start-held.md), until an order that nobody expects to give. | `needless_hold`, then `stuck` | Fixed |
| A first start with a changing set and no gateway yet was unhealthy, with a `stop_failed` for the set's own default stop. | The `status` that `stuck` prints | Fixed |
| [A move that a safety turn sent before a restart was handed over during the hold](bugs/hold-passes-old-move.md), at a gateway that had been cut off. | `moves_before_order`, once in 111 restarts, then a script that always shows it | See its file |
| A node said `handler_hung`, "actor 4.0 is paused", though no handler of this program works for over 40 ms. It came two seconds after that node's restart, on starved cores. | Reading the logs of one kept round | Not traced, and not seen again. No outcome was wrong. |

The third moves a machine, and random rounds find it only by luck. Restarts now often cut every gateway off across the outage, but 26 such restarts
on the unfixed code did not show it again. So its script is the test that counts.

The first two move none. Both came from checks that the runtime does not refuse too much, which were written only to keep the others honest.

## Wrong guesses

- A permit was `Missed(Superseded)` in a round that had no revocation at all. An `apply` had given its rule another revocation meanwhile, and the manual says that such a rule takes its own start for one. `PastUnknown` would tell the sender more.
- After two of a shard's machines went back whole while the third ran on, the shard never served again, which looked like a hang. It had noticed its two histories, and waited for `go-on-without` as the manual says. The round's operator now gives that.
- A move seemed to overtake a stop's brake. Two threads shared one `send`, and the stop had been given the other's outcome.
- A safety message seemed to have two outcomes. The second line was `late_ms`, which `send` now prints.
- Rules seemed broken in a round of `crossed` with `apply`. That fault takes the crossed rules out, so the two must not be mixed.
- Reports of groups came up to a second late after a power cut. The manual allows that where a shard has lost the time.

## The runs

`soak.py --minutes M --seed S`, with the second rounds of the witness, the ledgers and the streams beginning on 0.7.0 where it says so.

| commit | lists | M, S | rounds | failed |
|---|---|---|---|---|
| 062553ff | witness, ledgers, upgrades | 4, 0 | 4 | All four, by 0.6.0's rules |
| 6968b99e | the same | 6, 0 | 8 | 3 `stale_resume` and 1 `false_superseded`, by those rules too. 1 late report after a power cut. |
| 7ec4747d | ledgers | 4.7, 4 | 3 | |
| dd264208 | witness | 5, 4 | 3 | |
| dd264208 | streams | 3.4, 0 | 2 | 1 `false_superseded`, the permit of the first wrong guess |
| d2376a1a | all, upgrades | 9, 0 | 22 | 1 late report after a power cut. 9 late or missed while threads waited for a core. |
| db86abdf | all, upgrades | 9, 7 | 21 | 91 late or missed while threads waited for a core |

About thirty further rounds of `machines` ran by themselves once all three rules were written. One showed the held first start, one the move during
the hold, and one the shared `send`. Four could not be judged, through a mistake in the judge, and held when run again. No older move came over 8 ms after
its stop's outcome. Nine further rounds of the ledgers were mostly backups. Seven held, and two are among the wrong guesses.

After the last fix, at b899329d, its script passed, and so did one round each of `restarts`, `stops` and the ledgers with backups. On 0.7.0 the final `machines`
failed in all three profiles with seed 2, where `buttons --pairing sender` had 62 `moves_between_resumes` and 5 `moves_on_other_zones_resume`.

## Each new check notices a corrupted record

| prover | corruptions that were noticed |
|---|---|
| `machines/run.py --prove` | One for each of its 15 checks of the record. A round tries those that had a case. |
| `witness/run.py --prove` | 99 checks, with the new `moves_before_order` and `needless_hold`. It has none for six older checks. |
| `ledgers/prove.py` | 25, of which 10 are for ids and topics, and 5 more with `--faults backup` |

`stuck` has none, but failed on the first find. `garbled_record`, `no_backup`, `damaged_backup_taken` and `left_out_node_runs` have none either.

## After the last fixes

The same check ran again on the code of 1845dac1, with deputies and relays: `soak.py --minutes 9 --seed 0`, with upgrades from 0.7.0. All 22 rounds were judged, and none had a wrong answer. One round of the witness, which had restores and power cuts, had three late reports to actors, of up to 2.3 s. The witness subtracted only `held`, which no longer has the wait under an earlier leader. It now subtracts `before_takeover` too, and the two together are 0.7.0's `held`. That round's record is gone, so the cause is likely and not proven. In a new round of restores and power cuts, 16 of 56,023 reports had waited 0.15 to 12.5 s under an earlier leader. Judged the old way, one more of them was late. That round also had 15 late reports and a miss while threads waited for a core.

The three swarms of the rules for stops, restarts and buttons each passed 1,000 more fresh seeds on that code, 900,000 to 900,999.

The scripts of 0.6.0's gravest bugs ran unchanged on b4cb4575, and 49 of 59 passed:

| scripts | result | why |
|---|---|---|
| admitted-7, 9, 12 and 19 | show their bugs | The first copies nodes one by one, and the others are limits. |
| earlier-4 | shows a bug | Its stop is delivered, but [half a second late](bugs/slow-button-2.md), which `send` now says. |
| admitted-6, admitted-24, history-3 | could not run | No machine drove. Each restarts a shard and gives no order, which is the likely cause. They need porting. |
| gateways-1 | could not run | Its undeclared stop became "go safe" while the gateway was cut off, so the script never saw it. It needs porting. |
| admitted-22 | could not run | It starts empty nodes under a cluster key of 0.3.0, and those wait for `go-on-without`, as the manual says. A copy passed, with and without `--control`, after two changes: it gives that order first, and it sends the resume by one `send`, since the button's key file is now refused outright. |

## Runs, layers of groups, rests, additions and topic files

A model that wrote none of these checked them on real processes. All rounds shared four cores of a host whose load was about 100 on 32, so nothing here measures speed.

The older rounds cannot reach runs: their handlers write a line of JSON, which takes too long, and their clients send one message at a time. So `records/busy` writes rows of 64 bytes to a mapped file, and its nodes write their counters, which `/metrics` does not show. Its clients use `Client`, which the authors of runs had not tried.

| promise | round | checks |
|---|---|---|
| A message in a run or a flood counts once, in send order, inside its window, and its outcome is true | `busy/run.py runs`, `mixed`, `edges`, `flood` | `twice`, `reordered*`, `late`, `early`, `garbled`, `*_outcome*`, `ran_after_unconfirmed` |
| Only a turn that counts sends; a failed one never counts; rules hold beside runs | the same | `uncounted_seen`, `failure_counts`, `stale_lift` |
| A group is whole; two have one order at all their actors; nothing accepted is refused | `busy/run.py groups`, with 2 to 70 members | `torn`, `unordered`, `groups_cross`, `refused_after_accepted` |
| A repeated question has no turn, and gets the first answer | every round of `busy` but `edges` | `twice`, `false_answer` |
| A stop after a rest replaces a failed leader, brakes, and stands | `machines/rests.py` | `rested_stop_missed`, `stop_never_brakes`, `moves_while_stopped` |
| No stop skips a running machine and reports success; an added one starts stopped | `machines/growth.py` | `stop_skips_machine`, `moves_while_stopped`, `added_machine_moves` |
| No record is lost or doubled, with topics in files | `ledgers/run.py --readers` | `record_*`, `uncounted_record`, `false_gap` |

With `--prove`, each of these new checks noticed a corrupted record: 18 of `busy`, 4 of `rests.py` and 4 of `growth.py`. `process_died` and `load_failed` have no corruption.

### One find: a busy client broke send order

In the first round, one sender's two messages to one actor ran in the wrong order, and both were `Delivered`. They had different terms, and were sent 84 µs apart. It was one pair in 223,454, and no later round on that code showed another, though `mixed` and `edges` were written to.

The record gave the cause. The later message ended a batch in which the earlier one's stream had to wait, so it cannot have named its predecessor. A client's [tail](../crates/proto/src/stream/outflow/tail.rs) could be marked as indexed while it was empty. Messages then joined the stream as flights, and the next one in the tail moved the index past them. The order breaks only if such a flight is also lost or held up, which is why it is rare. A contract test that takes those steps failed at once on 66f88578, and passes since the fix in 3ce47e37. Since random rounds hardly find it, that test is the evidence for the fix, and not the rounds.

### What ran

| commit | rounds | size | failed |
|---|---|---|---|
| 66f88578 | 20 of `busy`, on three to five nodes | 6.6 million turns, of which the nodes counted 2.8 million in runs; 186 faults | 1 `reordered` |
| 66f88578 | 2 of `growth.py` | 15 additions, one with a zone; 123 stops. All 45 from paused or cut-off buttons were `Unconfirmed`. | |
| 66f88578 | 2 of `rests.py` | 12 stops of three machines. Every gateway was braked within 6 ms. | |
| 66f88578 | 2 of `ledgers` with readers, wiped and damaged disks | 285,000 records read, 43 faults. The larger round was seen to write topic files. | |
| 66f88578 | 2 of `witness`, 2 of `machines` | 32,000 turns, 1,349 moves | |
| a871de3c | 5 of `busy`: three of groups, one of runs, one flood | 1.1 million turns, 500,000 in runs; 67 faults | |

### Not checked

- How much of a flood ran under credit, since no counter shows that. In one round a debugger showed that all three clients were told of credit.
- That a given fault fell inside a run. Faults come at random beside bursts; the simulator aims them.
- That every shard had rested. In the last second before the fault the cluster sent 90 to 605 datagrams, and about 450 while awake.
- Stops in 20 ms, and reports' lateness in `busy`. The stops after a rest had 150 ms.
- In additions: changing sets, gateways of new machines, the trips of a stop that has missed the change, and actors' broadcasts.
- Topics' retention, full disks, and handlers that hang or crash in a run.

### On d139a296

25 more rounds ran for 8 minutes on four cores, beside builds, and all held.

| | |
|---|---|
| Runs and floods | 15 rounds, 5.6 million turns, 2.4 million of them in runs; 106 faults, 220 takeovers |
| Groups | 7,567 narrow and 1,737 wide, none torn or crossed |
| Repeated asks | 8,188 answers, all from the turn that counted |
| Rests | 19 stops, all delivered and braked |
| Additions | 31. No stop skipped a running machine, and every added machine started stopped. |
| Topics | 297,113 records through 22 faults, none lost or doubled |

The drill's swarm passed seeds 771000 to 771599. Of its 1,500 random workloads from 2007710000, one failed: two accepted messages missed in 2007711486. That is the rate of [drill-6](bugs/drill-6.md).

## Moves, sessions, refusals and large payloads

A model that wrote none of these checked them on real processes. All rounds shared four cores, two to five at a time and often beside a build, on a host whose load was mostly over 100 on 32. So nothing here measures speed. **No new wrong answer was found.**

### What the rounds lacked

- **No round reached the fast send path.** Only a `Session` takes it, and every client of the record check was a `Client`. So `busy` now has [a client on the I/O thread](../testing/bugs/records/busy/session.rs), which draws the same bursts. A profile of one round had samples in `client::busy`. No counter gives its share.
- A stretch of successes shares one bound on the age of its turns. `false_age` holds each report of a session against the times that the handler read.
- A third of the bursts go by `try_send`, and some are backdated. In `arrears` that is by up to three deadlines. `large` has payloads of up to 4 MB among small ones.
- [`moves.py`](../testing/bugs/records/machines/moves.py) moves seven carriers between two fixed sets that may overlap, and retires carriers and a zone. A node is killed, wiped, paused or cut off during `apply`, or all are killed. Five buttons miss one or two moves. One may reach only a node that hears nothing but it and the gateways. It judges by what gateways were handed.

With `--prove` on e8a2d854, 19 checks of `busy` and 6 of `moves.py` each noticed a corrupted record.

`moves.py` also noticed a real bug, [the resume of another fixed set](bugs/fixed-set-resume.md), which was known and not yet fixed at 7fc77f6b. There it failed `moves_while_stopped` in all three rounds that were judged, with 6, 13 and 27 cases. The nine that were read all had a carrier in both sets. None of the 26 rounds since the fix failed.

### What ran

| commit | `busy`: rounds, million turns | `moves.py`: rounds, moves | other rounds | failed |
|---|---|---|---|---|
| 7fc77f6b | 3, 2.0 | see above | | |
| c7f22d41 | 7, 4.2 | 6, 40 | 5 | |
| 8b247d3a | 28, 14.7 | 6, 36 | 8 | 1 `late_client_report_in_stall`, at 54.1 ms |
| a65ad50d | 22, 14.0 | 8, 46 | 7 | |
| 67e2fffa | 4, 2.9 | 3, 16 | 5 | 1 `late_client_report_in_stall`, at 52.9 ms |
| e8a2d854 | 10, 5.3 | 3, 15 | 7 | |

The other rounds are those of `witness`, `ledgers`, `streams`, `machines`, `growth.py` and `rests.py`, and each list ran on e8a2d854. Both late reports came while threads waited for a core.

In all, `busy` had 43 million turns, 16 million of them in runs, with 20 million refusals, 505 faults and 1,386 takeovers. It saw no swap of send order. Since the fix, `moves.py` also retired 30 carriers and 7 zones, and held 3,560 claims of `braked` against gateways. A few of its moves leave a carrier in the sets that it had.

### The manual

The pages on guarantees, brakes, buttons, resuming, gateways, ids, topics, backups and restarts were compared with their text at 0643c49c. 58317ce0 mended five places.

| The rewrite had | |
|---|---|
| widened | A safety message "never" cancels an earlier stop. It does if that kind can also open a rule. |
| widened | A stack overflow delays no other stop. The old text said that only of a handler that overruns or hangs. |
| dropped | Low priorities are refused first, from the promise on load. |
| dropped | What an earlier turn sends never arrives after what a stop sends. |
| dropped | A backup replaces no other kind of file. |

### A wrong guess

`apply` seemed to hang on a node that was cut off from the other nodes. The command itself could still reach that node, so it waited for it, and said so. That round could not be judged. The cut now keeps the operator out too.

### Not checked

- In moves: stops that are paired by sender or key, stops that actors or alarms broadcast, dynamic sets, retired sets and lone endpoints, gateways that are cut off, and a restore. So no round takes the path that e8a2d854 itself mends.
- [An unparking during a move](bugs/moves-1.md). The operator here keeps to the manual.
- Groups and ids through a `Session`, and clients in Python or C.
- Elections beyond what random faults bring about, on at most seven nodes. Upgrades from 0.7.0, and the later profiles of `witness` and `ledgers`, did not run.

## Pins, alarms, overdue stops and the second I/O thread

A model that wrote none of the product checked it on real processes, and wrote the new checks too. The last commit was 5e8e785c. Rounds ran up to six at a time on four or eight cores, on a busy host, so nothing here measures speed. **No lost data, wrong answer or move of a stopped machine was found.** Several checks failed all the same, and [each is listed](#every-failure).

### What the rounds lacked

- [`pins.py`](../testing/bugs/records/machines/pins.py) unparks a machine while `apply` moves or retires it. The command is killed or paused, a node fails, or a zone is cut off between the pin and the vote. That zone's alarms then stop and resume the sets. After each race a button sends a stop that is 21 ms to 8 s old.
- Half the seeds of `moves.py` now pair stops by sender.
- A client has its second I/O thread only while time is stolen, so no round could count on it. [`withheld.py`](../testing/bugs/records/withheld.py) shows a round's processes stolen time. In one round, 20 such threads had woken 91,000 times. No core is really withheld.
- `build-0.7.0` no longer built.

### What ran

Each cell has rounds, turns and faults. For `machines` it has the moves that gateways were handed, and for `changes` only rounds.

| commit | `witness` | `ledgers` and `streams` | `busy` | `machines` | `changes` |
|---|---|---|---|---|---|
| 8d2b049a | 2; 27,529; 36 | 2; 33,959; 58 | | | |
| 98d27f35 | 4; 114,400; 75 | 5; 379,341; 89 | 7; 3,638,100; 50 | 4; 3,638; 41 | 4 |
| 7b7252f0 | 4; 127,745; 62 | 4; 56,942; 130 | | 4; 3,528; 39 | 4 |
| **5e8e785c** | 10; 284,201; 212 | 9; 694,682; 286 | 23; 12,979,427; 181 | 12; 11,949; 128 | 6 |

Those are the soaks. On 5e8e785c, 21 of their 60 rounds saw stolen time. On each commit but 98d27f35, one round of `witness` and one of `ledgers` began on 0.7.0. These also ran on 5e8e785c:

| | |
|---|---|
| `pins.py`, six rounds with the soak's two | 70 races, of which `apply` won 43. Alarms: 33 stops and 42 resumes. 70 overdue stops, with 112 trips checked. All held. |
| `moves.py`, paired by sender | Three rounds, with 25 moves and retirements. All held. |
| The example's year, with 10 s allowed for a stop | 2,686 jobs, each once, and 2,812 after the restore |
| The example's `crashes.py` | 15,132 jobs, each once, through 52 kills and wipes |
| The audit, on six nodes | Six runs failed, as below. One that had an operator kept every promise in 23,590 deliveries. |

### The checks can fail

On 3b62c6db, which has neither pins nor overdue stops, all three rounds of `pins.py` failed `stuck` and `overdue_stop_never_brakes`. A machine that had been unparked was parked again, and overdue stops braked nothing. They did not show [moves-2](bugs/moves-2.md), so the checks of alarms have noticed only corrupted records.

With `--prove` on 5e8e785c, all 11 corruptions of `pins.py`, 6 of `moves.py` and 12 of `machines` were noticed. In a first try, `busy` noticed 15 of 19 and `ledgers` 24 of 25. The four of `busy` all alter the record's first success, which may have been a question's, and those checks skip questions. That was not confirmed, and `record_skipped` was not traced. In a second try with another seed, `ledgers` noticed all 25, and `busy` all 18 that had a case. So `ran_after_unconfirmed` was not shown to fail.

### Every failure

No check was relaxed for these, so the false alarms are still there.

| Check | Commit | Cause |
|---|---|---|
| `ledgers`: `reordered`, once | 5e8e785c | A false alarm. A group's turn sent a stop. Before that turn was committed, a safety turn of the same actor sent to the same target, and its message came first. The manual [says so](../docs/brakes.md#stops-that-an-actor-raises). The same safety turn cancelled the other message of the group's turn, so that turn was indeed uncommitted. |
| `moves.py`: `moves_before_resume`, seed 100 | 98d27f35 | A false alarm, repeated three times. After two moves in a row, the first stay's check runs on into the second, where a resume of the newest set rightly frees the machine. It should end at the next `unpark`. |
| audit: `stuck`, three runs | 98d27f35, 5e8e785c | `two-blank` gives a node a copy of its disk. A copy beside an empty disk can [wait for an operator](../docs/restarts.md#two-histories). With the disk renamed instead, the same faults of two seeds left no shard waiting. |
| audit: `lost_join`, three runs | 5e8e785c | The audit never ends the restart hold, under which machines wait to join. With `release restart` every second, the same faults of one seed gave 32 joins and no failure. |
| audit: `false_supersession`, once | 5e8e785c | A false alarm. A stop ran 0.25 ms after a resume, sent nothing, and withdrew the resume's command. The judge does not know that every stop brakes. |
| audit: `crash`, one of the stuck runs | 5e8e785c | After `add-node`, a node refused to start, since its `layouts/` had none of its file's addresses. The audit's relay gives each node other addresses. Not traced further. |
| `pins.py`: `overdue_stop_never_brakes`, once | 8d2b049a | A stop that was dated before its gateway attached tripped nothing, though the machine had been resumed since. Its sender was told `Refused` and not braked. That is by design, and the manual now says so. For such a stop the new check asks only for a true answer. |
| `pins.py`: `stuck`, once | 8d2b049a | A carrier under an alarm's stop of the quay joined the yard, and got that stop as the yard's too. `stops` listed it. That is needless but safe, and the round's operator now resumes it. |
| `witness`: `no_alarm`, once | 98d27f35 | The alarm came 17 ms late, within a second of stalls of 26 to 37 ms. |
| `late_actor_report` and `timer_missed_in_calm`, once each | 7b7252f0 | A report came 79 ms after its deadline, and a timer with 10 ms of slack was reported as missed. Recorded waits for a core explain neither. Not traced. |
| Checks that end in `_in_stall` | | 7 cases on 98d27f35, 4 on 7b7252f0, and 46 on 5e8e785c. Of those 46, 41 were in one round with no fault, on four cores that three rounds shared. |

One more round on 98d27f35 could not be judged, because a button had ended. It had been paused when the shell that started the round exited, and a paused `sleep` got SIGHUP in the same way. The rig now keeps what its buttons say.

### Not checked

- Rekeying has no check of its own. Sessions were opened under load at every restart, but nothing counted their exchanges or aimed a fault at one.
- The two I/O threads while one really loses its core.
- In moves: alarms under unpaired rules or rules paired by sender, alarms of shared demands, dynamic sets, stops that actors broadcast, and a restore. Overdue stops came only from clients, and with no fault.
- Best-effort work for an actor that enters a set has no check of its own. Crossing carriers ran in `witness` and `machines`.
- More than seven nodes, so nothing ran that treats a host as saturated. Clients in Python or C, real disks, and `witness --prove`.

## A retired actor's brake

[rough-edges-1](bugs/rough-edges-1.md) suspected, by reading, that a shared endpoint reports the brake of a retired actor. It does. On three real nodes at 8d2b049a, two carriers commanded one belt, and one of them was parked and then retired.

| The belt's gateway | `status --json` lists the retired carrier as |
|---|---|
| took the parking's "go safe" | `braked`, for good |
| then hung, or left before a takeover | `braked` |
| was absent at the parking | `not_braked`, until a gateway attaches, and then `braked` |

In all four trials the entry was true of what the gateway had taken, and retiring did not change it. The other carrier could move the belt, as it can beside one that is only parked. So the name is stale, but no answer about a brake is wrong. `stops` leaves the carrier out. `Shard::gateways` takes the stopped actors from the history, which keeps the stop of a listed actor that has retired.
