# audit-1: a closing did not withdraw the move of a stop that it had permitted

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). An interlock closed, and 0.5 s later the gateway handed over the move of an ordinary stop that the interlock had permitted. It is not in 0.6.0. An [older bug](../audit-1.md) has the same name.

Cause: the first fix of [books-6](../0.6.0/books-6.md) made all of a stop's commands safety commands, and no closing withdraws those.

Fix: a permitted turn's commands are all ordinary, and a stop's follow "go safe". That first fix is gone. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py audit-1`.
