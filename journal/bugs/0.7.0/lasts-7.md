# lasts-7: a timely "go safe" was reported as late

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). A trip's handler sent nothing. "Go safe" was handed over in 2 ms, and `status` called the stop late and the cluster unhealthy. It is in 0.6.0 too.

Cause: the gateway reported every "go safe" as expired.

Fix: it reports one that is taken in time as delivered. `history` tells the two apart. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops::cases::a_stop_that_waits_for_its_group_is_not_late_at_its_gateway` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-7`.
