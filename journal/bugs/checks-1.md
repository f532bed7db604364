# checks-1: the checkers excuse too much

Status: partly fixed

Found by a reading of the project's history (a model), and not by a run.

- Any stall in a zone, however short, excused an accepted miss. So did any fault there, for a second after it, even a step of the wall clock. One run excused 260,558 misses.
- An actor's late timer excused its whole shard's reports, and a client's or a gateway's gap between polls its own. The product can cause all three by being busy.
- A brake could be 500 ms late after any stall of its gateway.
- `Constraint` and `Superseded` were taken on trust.
- The audit added up the waits of all threads of any node, and its `--orderly` was not in CI.
- Some tests were looser than their names, or depended on a fast machine.

The audit's false verdict was fixed first: it did not wait for its visitor, and failed about one run in 75.

## The cause, and the fix

A stall or a fault was a period, and any overlap with it was an excuse. Now each is an amount of lost time within a period, and belongs to one node, client or gateway. An excuse needs enough of it on the way of the thing that was late. Only the kernel and the drill's own list of faults supply it. Every verdict prints what it excused. The rules are in [drills](../../docs/internals/drills.md#excuses) and [the audit](../../docs/internals/audit.md).

The first rules were too strict in three ways, each of which the manual allows. Fresh seeds showed them. A node that restarts waits for a fellow that is down (200022, 200033, 200409). A blackout of any length can lose the time (1000900027, 1000900070). A gateway can take 1.1 s to find restarted replicas (1000910037). They were also too loose in one: a group's hold excused a stop's miss.

`testing/check/tests/check/{excuses,equipment,admission}.rs` and the audit's `judge/tests` plant misses, late reports and late brakes beside stalls that are too short and faults that are off their path. The new rules found checks-2.

## The other tests

- The test of a stop beside a provisional turn runs at every phase of a tick. It then failed, since it did not wait for the turn, and a stop rightly supersedes its own sender's message that has not begun. It waits now.
- Reports of large turns on slow nodes are held to the bound instead of 1 s, also when the client's packets are lost. The first of each run looked like a bug, at up to 146 ms. It had lain behind its actor's own turn, which `Report::held` gives.
- A gateway finds restarted replicas within the manual's 1.1 s, with trips and without.
- Priority inversion is looked for at all windows, and needless refusals from 10 ms.
- The count of stops in the metrics must be exact in one round with no change of leader. Any takeover used to pass it.
- CI runs the gate's longer model check.

## Five changes that were looser than what they replaced

An independent reader (a model) found them.

| It was | It is |
|---|---|
| The audit let 1 ms excuse a miss in a short window, where it had asked for 20 ms. | It asks for 20 ms again. CI's short run, which is newer than that rule, keeps to the eighth of a window alone (`--least-stall 1`), since the kernel counts stolen time in steps of 10 ms. |
| The drills let 2.5 ms do so, where they had noted no wait under 10 ms. | Stalls must take 10 ms, or half of a window of under 20 ms. |
| The test of crashes tried any double run again. | It does so only if the log shows a takeover before any node stopped. |
| `answers_pass_the_replies_that_nobody_reads` bore any number of refusals. | It bears none. It sends 25 at a time, and `a_burst_that_fits_its_deadline_is_not_refused` has the whole burst in the simulator. A deadline of an hour did not help: the burst was still refused once on two busy cores. |
| No test was left of the memory guard blaming nobody while plenty is free. | `no_turn_is_blamed_for_memory_while_plenty_is_free` shows it on real nodes. |

## Stalls of the drill's own making

One run of `peak-equipment` excused 7,557 accepted misses and 1,281 late reports as stalls, and said that no promise was broken. Its threads had only queued behind each other.

| Option | |
|---|---|
| Call every such miss a violation | It would be false too. The promise assumes a processor for each busy thread, and 200 nodes on one host lack that. |
| Judge by the cores that were idle | A burst fills all cores for 20 ms and leaves the mean low. |
| Trace the scheduler | It needs root, and costs more than the drill can spare. |
| **Ask who ran for longer in each 200 ms, the drill or other programs** | Chosen. The probe already reads both figures. |

Each stall now records whether it came from outside. What only the others explain is counted as `_by_load`, and the verdict is then "incomplete". A late pulse between hosts and a slow start count as the drill's own, since nothing shows otherwise. So does a simulated stall, unless there is a busy loop for each core. The test is `a_stall_that_the_drill_may_have_caused_settles_nothing`.

The cost: a drill that fills its machine can now exit with 2 where it gave 0.

## What is left

- The false alarms of the long audit and the record checks are [mended](../changed-tests-of-0.9.0.md#the-record-checks-false-alarms). One old run, in which a node refused to start after `add-node`, was never traced, and it has not shown again.
- The audit still lets any wait for a core excuse.
- It takes any of a shard's three nodes for its leader, and takes an eighth of a window as enough even where the worker had far more to spare.
- A new leader still says `Expired` of a message that a rule held, so `expect_withheld` in `crates/tidegate/tests/api/stored.rs` still tries again after a takeover.

The cost: each process of a real drill reads its threads' statistics 50 times a second, which counts in `cores`. Only nodes did before, 10 times a second. That has not been measured.

Test, expected to fail: `a_miss_is_caught_if_an_idle_worker_had_most_of_the_window_after_a_stall` in `testing/check/tests/check/excuses.rs`.

Two more checks were loosened for 0.6.0, and still are:

- `a_shortage_of_packets_costs_bulk_first_and_no_stop` gained a second of warm-up, and takes the mean of its control flows. That hides part of [queues-2](queues-2.md).
- Over 300 [scripts on real processes](../old-scripts.md) gave way to tests that are mostly simulated. Nobody took each fix out to see its new test fail.

One simulated test of 0.8.0 is weaker than it was. `narrow::one_nodes_bulk_gives_way_to_its_neighbours_control` failed on its one seed, and now takes the mean of eight, with a floor of 97% for each in place of 99%. The earlier code missed 99% on 3 seeds of 16. `it_does_so_in_every_second_in_which_no_two_stops_meet` asks 99% of each flow on each seed, [with stops evenly spaced](../noise.md#bad-seconds-on-a-shared-link).

`narrow::heavy_jitter_refuses_nothing` rested on its one seed. [Its cause is fixed](../noise.md#heavy-jitter), and it has six.
