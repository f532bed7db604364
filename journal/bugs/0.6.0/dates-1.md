# dates-1: a stop that is also an `until` came late, and opened what a later stop had closed

Status: fixed

Found by an outside test of the fixes for stops (a model). It takes no fault. The fix for [history-1](history-1.md) caused it.

Cause: an ordinary turn's stop now leaves behind the messages of a safety turn that has overtaken it. That is harmless only for a message that opens nothing.

Fix: a kind that can open a rule does not count as a stop there, and is superseded as before.

Test: `standing_stops::but_not_to_open_what_that_safety_turn_has_closed` in `crates/tidegate/tests/turns`.

Cost: a heartbeat can end such a message. Its sender is told.
