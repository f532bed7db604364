# lasts-1: a stop that sent no command withdrew none

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). A stop's handler sent nothing, and a held move was handed over a second later. Safety and ordinary handlers both showed it. It is in 0.6.0 too.

Cause: only a safety command ends older commands, and only a trip's turn always had one.

Fix: every stop sends "go safe" where its handler sends no safety command. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-1`.
