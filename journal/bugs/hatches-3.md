# hatches-3: an actor had no ordinary turn any more, if its crossing turn ran as it began to enter anew

Status: fixed

Found by an independent test of the clients and gateways (a model). Its old set's keeper had been restored from before the join, and answered while the turn ran. Script: `testing/bugs/hatches/crossing-turn-in-flight-is-held.py`.

Cause: the circle of [starts-1](starts-1.md). That fix held only an actor that meant to stay, but a turn that was running could still change its mind.

Fix: an actor that is held goes on entering, though it waits to leave. That came with the fix of [sets-1](sets-1.md).

Test: `crossings::a_crossing_whose_turn_is_running_when_that_owner_is_heard_still_ends` in `crates/tidegate/tests/turns`.

Cost: that of [hatches-2](hatches-2.md).
