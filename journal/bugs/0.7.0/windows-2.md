# windows-2: a held command for another endpoint let a heartbeat end a stop's brake

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). The gateway got neither the brake nor "go safe", as in [books-6](../0.6.0/books-6.md). It is in 0.6.0 too.

Cause: the first fix of books-6 left all of a stop's commands ordinary if any one had to be.

Fix: "go safe" comes before a stop's ordinary commands, at each endpoint by itself. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py windows-2`.
