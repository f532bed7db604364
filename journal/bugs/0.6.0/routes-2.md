# routes-2: a paused button's trip braked late over a slow link

Status: fixed

Found by an outside test of the fixes for clients and links (a model). With 8 ms each way it braked after 26 to 51 ms, against 15 to 20 before the fix for [users-1](users-1.md).

Cause: that fix held a stop for up to four round trips, whatever its deadline. A trip needs no clock sample.

Fix: beyond the 6 ms of 0.6.0, a stop waits for at most half of its time, and leaves while it still has a round trip.

Test: `repeated_stops::the_wait_for_a_clock_sample_makes_no_trip_late` in `crates/sim/tests/contract`.

Cost: none.
