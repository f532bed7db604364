# strain-1: bulk that waits for a rule makes an idle shard refuse all control

Status: fixed

Found by an outside test under stress (a model), on real processes. 3,000 bulk messages with 10 s waited at one crane. For their last 5 s every control message to the shard was refused as `overloaded`, also the one that would have met the rule. A hung handler does the same.

Cause: a message that could not run kept its booking. Once its deadline was nearer than the booked work was long, the plan was over-full.

Fix: such a message, and all behind it in its queue, [lose their bookings](../../held-work.md). That goes for rules on one actor, shared rules, a turn that is 100 ms overdue, and an actor that is paused for hangs or crashes.

Tests: in `held_backlogs` in `crates/sim/tests/contract`. Without the fix, `bulk_that_waits_for_a_rule_leaves_an_idle_shard_open_to_control` has 21 of 56 refused. On real processes, `testing/bugs/turns/held-work-keeps-no-time.py`.

Runs: the case that found it, once each with one core for each node. 0.6.0 refused 259 of 600. Now none is refused, and all 3,000 bulk messages run. With the hung handler none is refused either.

Cost: others can take the time of a message while it waits.

What this left was [waiters-4](waiters-4.md) and [waiters-5](waiters-5.md).
