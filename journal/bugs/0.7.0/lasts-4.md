# lasts-4: a safety move was handed over ahead of a later stop's brake

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). A paused gateway had a resume's move and a later stop's brake. It handed over both, the move first. It is in 0.6.0 too.

Cause: only a trip's commands were marked as a stop's, and others kept their place in the line.

Fix: every stop's safety commands are marked, and older ones that are no stop's give way to them. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-4`.
