# audit-2: a closing did not withdraw a move that was sent at `safety`

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). An interlock closed, and 0.5 s later the gateway handed over a move that a permitted turn had sent at `safety`. It is in 0.6.0 too.

Cause: rules guard only ordinary commands, and the priority made this one a safety command.

Fix: a permitted turn's command at `safety` travels as `control`. "Go safe" comes first, since it may have been a brake. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py audit-2`.
