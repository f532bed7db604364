# windows-3: a closing dropped a stop's held brake

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). An interlock closed and withdrew the brake, which had a release. The gateway was told nothing. It is in 0.6.0 too.

Cause: a command with a release is ordinary, and nothing stood in for an ordinary command.

Fix: "go safe" comes before a stop's ordinary commands, so it does not matter what ends those. See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py windows-3`.
