# queues-1: a leader that died during jitter, or just after, cost a stop

Status: fixed

Found by a review (a model), in the simulator. Links between nodes jittered by 30 ms for a second, were calm for 50 ms, and the leader died as a stop of 20 ms was sent. It was not delivered in 12 of 12 seeds, where 0.5.0 delivered each in 7 ms.

Followers add twice the [links' queue](../link-queues.md) to their patience, and that measure took jitter for a queue. It now [tells the two apart](../shared-links.md#jitter).

Test: `queues::a_leader_that_dies_during_or_just_after_jitter_costs_no_stop` in `crates/sim/tests/contract`.
