# lasts-6: a stop left another actor's move at the stopped actor's own endpoint

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). The stop sent nothing, and the other actor's held move was handed over. It is in 0.6.0 too.

Cause: as in [lasts-1](lasts-1.md), nothing reached the gateway by which it could judge the move.

Fix: the stop's "go safe" ends every actor's older commands at that endpoint. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-6`.
