# recheck-1: a restore forgets a second stop of a machine that has a trip

Status: fixed

Found by an outside test of records under faults (a model). The second stop has no trip. A command that only its interlock guards reached the gateway with no resume, in 3 runs of 3. It is the rest of [admitted-2](admitted-2.md).

Cause: by reading, `hold_machines` in `leader/stops/holds.rs` skips an actor that has any trip.

A held machine also still got its safety commands, and those can be moves.

Fix: an actor with a trip is held too, if it takes any other declared stop, or any other message that closes a rule. A held actor's safety commands become "go safe" and are reported as refused, unless they are from a stop, or from the resume that ends the hold. See [what stands in for a stop](../../stand-ins-for-stops.md).

Test: `going_back::so_is_one_that_has_a_trip_for_only_one_of_its_stops` and the one after it, in `crates/tidegate/tests/turns`, and `testing/bugs/turns/default-stop-bars-every-move.py` in CI.

Runs: the new simulated tests failed without the fix. On real processes the outside script, its control and `--restart` passed, once each.

Cost: no further step, since the trip's resume ends the hold. One more look-up for each safety turn.
