# lasts-3: a turn that was running during a silent stop moved the machine after it

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). An ordinary turn of 700 ms began before a stop that sent nothing, and its move was handed over. It is in 0.6.0 too.

Cause: a safety turn overtook a running turn only at the targets to which it sent.

Fix: a stop bars the turn that runs beside it from every endpoint, even one that the actor has never commanded. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-3`.
