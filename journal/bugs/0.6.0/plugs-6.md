# plugs-6: an older move follows a superseded alarm's "go safe"

Status: fixed

Found by an outside test of clients (a model). The alarm is listed under `resumes`, and an ordinary turn that sends a move is running.

Cause: `leader/owed/alarms.rs` does not log it as a safety turn, so the ordinary turn is not overtaken.

Fix: one function, `gateways::brake`, now logs such a "go safe" as a safety turn that changes nothing. The "go safe" that closes a trip which has left the rules had the same mistake, and uses it too.

Test: `default_stops::no_older_move_follows_the_call_to_go_safe_of_a_superseded_alarm` in `crates/tidegate/tests/turns`.

Runs: the new simulated tests failed without the fix. On real processes the outside script and its control passed, once each.

Cost: none.
