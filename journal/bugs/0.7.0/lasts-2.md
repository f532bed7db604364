# lasts-2: a stop braked one of its actor's two endpoints

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). The stop braked the motor, and a held move for the same actor's hoist still ran. It is in 0.6.0 too.

Cause: a safety command ends older commands only at its own endpoint.

Fix: a stop brakes all of its actor's own endpoints, and all that it has commanded. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-2`.
