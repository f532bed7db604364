# plans-3: an actor's overdue timers ran out of order

Status: fixed

Found by an outside test of the latest fixes (a model), on real processes with no fault. It showed in 9 of 12 rounds. A fix of [drill-6](../drill-6.md#late-turns-that-push-accepted-ones) caused it.

Cause: a dear timer that gave way to an accepted message became due after its actor's later timers.

Fix: the actor's later timers wait for it.

Test: `dear_timers` in `crates/tidegate/tests/turns`. It was not run without the fix.

Cost: those timers are late too.

The same test also saw the order broken after a pause of all nodes, on 0.6.0 too. That is [plans-8](plans-8.md).
