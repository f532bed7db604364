# connectors-4: an old stop's trip reached a new gateway, and undid a delivered resume

Status: fixed

Found by an outside test of clients and connectors (a model). It was known before as known-10. A gateway was killed, a stop of 5 s was delivered, a new gateway attached, and the crane was resumed. At the stop's deadline it was stopped again, in 4 of 4 runs.

Cause: replicas repeated an unanswered trip to every listener for 10 s. Its command had gone to the old attachment, so only a default stop could close it in the new one.

Fix: a welcome says when it was made, and the gate takes no trip that was surely sent before that: its first "go safe" stands for those. A trip that may be from before is traded for a default stop at once, and not at its deadline. Replicas also end the slow repeats of a trip whose turn has counted. That alone would not do, since one that is cut off never learns of the turn.

Test: `open_trips::the_trip_of_a_stop_from_before_an_attachment_undoes_no_later_resume` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: a patient stop is not called braked for a gateway that attached after it was sent.
