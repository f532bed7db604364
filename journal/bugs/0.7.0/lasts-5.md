# lasts-5: a gateway that was cut off handed over a safety move 2.1 s after a stop

Status: fixed

Shown on real processes at 37a9d457 by an outside test (a model). The move was a resume's, and a trip's stop had been delivered meanwhile. The manual promised 100 ms. It is in 0.6.0 too.

Cause: only ordinary commands needed a confirmation once they were 100 ms old.

Fix: a safety command that is no stop's needs one too. It waits 50 ms for that, and then becomes "go safe". See [every stop brakes](../../every-stop-brakes.md).

Tests: `swarm_of_stops` and `pairs_of_turns` in `crates/tidegate/tests/turns`. On real processes: `testing/bugs/stops/commands.py lasts-5`.
