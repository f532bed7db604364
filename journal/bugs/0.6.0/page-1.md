# page-1: a machine whose gateway's program hung was shown as stopped, and the page turned green

Status: fixed

Found by an outside test of the pages in a browser (a model).

**How it showed.** `watch` wrote to a full pipe, and its crane was stopped. The page listed it as stopped and its gateway as heard. After a resume it was "braked by a trip" that nobody had taken.

**Cause.** Replicas went by what the gateway's client had received. That client runs on its own thread.

**Fix.** Each call says what the program has taken, and whether it has stopped taking. A machine is braked only on that word or on a receipt of a hand-over. [The options](../../braked-by-evidence.md).

**Tests.** `crates/cli/tests/pages/quay.test.mjs` has the case in a browser, and failed without the fix. `python/tests/test_endpoint.py` and `crates/c/tests/client.c` have it through those libraries, and `crates/sim/tests/contract/presence.rs` with and without trips.

Cost: up to 12 more bytes in each call, and a new variant of `Contact`.
