# Simulation

## The problem

The promises must hold under any mix of faults, and the moments that break them last microseconds. A real
drill gives a few faults a minute and cannot repeat one. The protocol is a pure state machine, so it can be
run in virtual time instead.

## Choices

**Our own event loop, not turmoil or madsim.** Both simulate async runtimes, and the protocol has none.
Neither was tried.

**A job runs in one piece when it starts**, on a clock that its handlers move, and its result arrives at the
time that clock reached. The other way is a thread for each job that stops at every clock read; it was not
built, since it would cost two context switches a turn. The price: a pause inside a job must be armed
beforehand (`pause_in_job`), and a job never sees that it was cancelled. A hang is a handler that spends hours.

**The link model is as weak as its contract allows.** It tells nobody of a restart and does not filter
duplicates, so the protocol cannot come to lean on what the real link layer merely happens to do.

**The swarm runs the terminal and the checker of real drills**, so it needs no second oracle. The terminal's
actors never panic, hang or send from a latch, so `contract/mayhem.rs` runs random scripts that do.

**Seeds do not survive a change.** Any change to the protocol or the swarm gives a seed another run. So each
bug is kept as a scripted test, and the seeds that found them stay in the fixed set only as extra runs.

## What it found

| Found by | Bug | Now held by |
|---|---|---|
| 4 of 1,000 seeds, once payloads were heavy enough for snapshots | A snapshot was taken at the log's tip and offered once that was committed. If every reachable follower needed it, the shard stood still for good. | `a_leader_whose_only_follower_needs_a_snapshot…` |
| 14 of 600 seeds (two traced) | A message behind its sender's group was accepted with no time for the verdict, and missed with no fault. Admission now allows 30 ms for it. That is an estimate, so what passes it is only [waitlisted](groups.md#messages-that-wait-for-a-verdict). | `a_message_with_no_time_to_wait…` |
| 1 of 2,000 seeds, then 1 of 3,000 | A sender's throttle was lifted only by a receipt, and then only after a second. It now ends 300 ms after the last refusal; the virtual `overload` drill gave 75,436 and 75,438 messages a second before and after. | `a_sender_that_was_pushed_back…` |
| Real drills on a starved machine | A new leader ran timers at once, but looked at its overdue sends only after its first commit: `Unconfirmed` came 115 ms after the deadline in a scripted case. Stutter in the swarm did not reproduce the real reports, so this may not be their only cause. | `a_new_leader_tells_an_actor_of_silence…` |
| A virtual drill with two nodes paused | A node that woke voted for every bid in its socket: 865 takeovers, and 6 now. | `bids_that_piled_up…` |
| Virtual `two-zones-faults` | Lifts waited up to 37 ms for company while their confirmations aged: 952 of 954 valid lifts on time. Kinds that a rule needs fresh are no longer batched: 954 of 954, for 1.24 datagrams a message instead of 1.20. | `lifts_at_the_edge…` |

The swarm found no broken safety promise in the protocol as written.

## Where the swarm itself was wrong

Its first 200 seeds had 64 failures, all in the calm. The check stayed as it was (every operation on time);
the calm's traffic changed, and the storm keeps all of these cases.

- A timer is never early, so it is late by the length of a blackout. Senders that slept until the calm
  overslept. They now send a pulse every 200 ms, in the seeds that restart a node.
- Send order makes a valid lift wait behind its sender's invalid lift or group, and a 50 ms message behind its
  sender's sequence. The calm no longer puts those on one channel.
- Slow-handler factors that overlapped multiplied, so a handler was still running in the calm.
- An aim that hit at the storm's last instant left faults in force (1 of 10,000 seeds).

At first no traffic was heavy enough to need a snapshot, and a planted early acknowledgement survived 400
seeds. Heavy payloads and slow disks for a whole zone were added. In 1,000 seeds after that, 444 had a
snapshot on some disk at the storm's end, and 70 had a shard on other nodes than it began on.

## The long search

At 345e955, seeds 0 to 9,999: **none failed**, with 169,299 faults and 56.5 million messages. It took 175 s on
14 threads of a busy 32-core machine, or 0.2 core-seconds a seed. The same range at a25a8bd had one failure,
the swarm's own bug above. `mayhem.rs` passed 450 seeds, spread over three commits.

At 03446ed, the same range (the seeds now draw other runs): **one failed**, seed 8836, with one `late_report`. A trace
showed the report logged 31 ms after the deadline, as promised. Its actor was held by a group whose verdict waited for
three slow disks, so the turn that took the report ran 62 ms later, and that turn is all that the checker can see. The
promise ends at the mailbox, and a held actor cannot run, so the check was wrong. A report now says how long a group held
its actor, and the checker takes that off, but no further back than that actor's own last turn in a group. Any other
wait in the mailbox still counts. With only that change on the same commit, the seed passes.

## Planted bugs

The bugs of `crates/sim/mutants.toml` at 345e955. The search went in blocks of 100 seeds, and stopped at the first
block with a failure. All thirteen were found, each as a violation and not merely as lateness.

| Bug | Block | Seeds that failed in it | First seen as |
|---|---|---|---|
| acknowledge-before-sync | 100 to 199 | 2 | silent loss |
| assume-symmetric-links | 100 to 199 | 1 | late |
| commands-outlive-their-confirmation | 0 to 99 | 70 | constraint |
| commit-on-one-disk | 0 to 99 | 42 | silent loss |
| count-votes-of-old-rounds | 0 to 99 | 1 | torn group |
| ignore-other-priorities | 0 to 99 | 100 | reordered |
| lead-without-the-voters-log | 0 to 99 | 14 | silent loss |
| no-clock-read-after-the-handler | 0 to 99 | 10 | late |
| one-voucher-is-enough | 400 to 499 | 1 | lost state |
| time-stands-still-in-a-blackout | 0 to 99 | 47 | late |
| timeout-is-a-miss | 0 to 99 | 64 | false outcome |
| trust-a-restarted-disk | 0 to 99 | 3 | silent loss |
| vote-before-commit | 0 to 99 | 4 | torn group |

Five of them show in 3 seeds of 100 or fewer, so the 60 seeds in `cargo test` could miss a bug like those.
At 8240df6 all thirteen were found again, twelve of them in the first 100 seeds, and so were six new ones in rules and
waitlisting, by the tests that they name. With none planted, seeds 0 to 1,999 passed.
Run the long search after any change to replication, groups or clocks.

## What it cannot see

The protocol's own work takes no virtual time and links have no queues. So the takeover storms of the first
real drills, which fed on processor time, never showed here.
