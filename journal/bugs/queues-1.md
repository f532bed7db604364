# queues-1: a leader that dies while links queue, or just after, costs a stop

Status: partly fixed

Found by a review (a model), in the simulator. Links between nodes jitter by 30 ms for a second, are calm for 50 ms, and the leader dies as a stop of 20 ms is sent. It is not delivered in 12 of 12 seeds, where 0.5.0 delivered each in 7 ms. The outcome is true, and a trip brakes within 11 ms, so only machines without a trip are exposed.

Cause: followers add twice the [links' queue](../link-queues.md) to their patience, so that a queue deposes no live leader, and that measure outlasts its cause by about 100 ms. On real processes on a noisy host, [followers' patience for stalls](../short-of-processors.md) has a like cost.

Fix: that measure now [tells jitter from a queue](../shared-links.md#jitter). Test: `queues::a_leader_that_dies_during_or_just_after_jitter_costs_no_stop` in `crates/sim/tests/contract`, whose first case was the expected failure.

## Just after a real queue

Behind a real queue, a follower cannot tell a dead leader from one whose word is on its way. But it can tell whether the queue is still there. If its patience would cost a stop, it now campaigns at its calm time, and again every few milliseconds. The other follower votes only for such a campaign that has met no queue. A leader that is slow while its followers' link is quick has always been replaced.

| Stops delivered after queues of 8, 15, 30 and 60 ms | of 12 seeds each |
|---|---|
| one such campaign, at 9 ms | 11, 8, 11, 9 |
| one, at 5 ms | 10, 8, 10, 10 |
| **repeated** | 12, 12, 12, 12 |

One was probably too few because the dead leader's last entries were still arriving, and a vote needs the longer log.

Test: `queues::nor_does_one_that_dies_just_after_a_queue`. Cost: up to four campaigns from each follower for each stop, while links queue for over 3 ms. See also [the fixes for links](../link-fixes.md).

Left, with no test: a follower on a link that it knows to be narrow waits as before, since each stop makes a queue there that comes and goes.
