# hands-2: default stops went on after one had counted, if the downlink faded

Status: fixed

Found by an outside test of the fix for [plugs-10](plugs-10.md) (a model), in 3 of 3 runs. A tripped gateway heard nothing for 3.5 s, but was heard. The turns were default stop, resume, stop, stop, stop.

Cause: each request had a new name, and did not say which debt it was for.

Fix: a request names the earlier ones for its debt, and a default stop's turn logs its name. A request that names such a one is refused as superseded. If the command of that turn no longer awaits the gateway's word, the shard sends a "go safe" that closes the trip, and runs no turn.

A first fix looked only at the commands that awaited a word. So another default stop ran once the shard had given up on the command, or once that had merged with later ones that were late too.

Test: `open_trips::a_gateway_that_cannot_hear_that_its_default_stop_has_counted_causes_no_other`, `a_gateway_that_is_deaf_until_its_default_stop_is_given_up_on_causes_no_other` and the one after it, in `crates/sim/tests/contract`. Also `testing/bugs/turns/default-stop-runs-once.py` in CI.

Runs: the new simulated tests failed without the fix. On real processes the outside script and its control passed, once each.

Cost: a repeated request carries up to 64 names, and each logs a small record.
