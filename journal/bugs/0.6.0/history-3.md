# history-3: a gateway that attached again forgot its open trip, and the machine drove

Status: fixed

Found by an outside check of a record under faults (a model). Two nodes were down. A retry loop dropped its attachment, was handed a trip while it asked for the next, and retried again. No default stop ran, in 9 of 10 runs.

Cause: the trip ended with its attachment. An attachment that was still asking left with the earlier one's word that none was open.

Fix: open trips belong to the endpoint, and pass to the client's next attachment. A leave says how the gate stands when it is sent. The asking gateway's process can also end before any leader hears it, so the replica that tripped it [keeps the stop](history-5.md) too, and has the leader owe a default stop.

Test: `open_trips::an_open_trip_outlives_the_attachment_that_was_handed_it`, `the_latch_follows_the_trip_of_a_gateway_that_died_while_it_was_asking_to_attach` and `so_does_it_if_the_replica_that_passed_the_trip_has_lost_its_seat` in `crates/sim/tests/contract`.

Runs: The first test fails without the fix; the other two need that of history-9 to get their trip. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: if both witnesses live, the default stop can run twice.
