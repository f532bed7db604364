# dates-2: an older resume undid an ordinary stop that came by a timer

Status: fixed

Found by an outside test of the fixes for stops (a model). It takes no fault.

Cause: a timer carried a message for the rules only if some rule saw its kind. A stop is dated from that message.

Fix: it also carries one if its kind is a stop.

Test: `standing_stops::nor_an_ordinary_stop_that_came_by_a_timer` in `crates/tidegate/tests/turns`.

Cost: one allocation for each such timer.

0.6.0 left such stops without a date too. So the upgrade counts as a stop of each actor that takes an ordinary one. That was found by reading, and has no test.
