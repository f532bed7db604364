# hands-3: a stop that counts while a gateway attaches can run again, and undo its resume

Status: fixed

Found by an outside test of the fix for [history-9](history-9.md) (a model), in 3 of 3 runs. That fix caused it. A stop and its resume were delivered between the two requests of a gateway that was 80 ms away. The turns were stop, resume, stop.

Cause: a gateway now gets trips while it asks to attach. But such a stop's command is for no attachment, so only a default stop could close the trip.

Fix: a stop's turn that finds no gateway logs the stop's name, with its sender's epoch. The welcome gives the latest 16, and the gate closes their trips. It trades none for a default stop before its welcome. Comparing times would not do: a turn ends a millisecond after its stop is sent, and the clocks of such a link are 160 ms in doubt.

A first fix kept the names in the leader's memory, so a takeover lost them. It also left out actors' stops, since a restored sender uses its numbers again. The epoch tells those apart.

Test: `open_trips::a_client_s_stop_that_counts_while_a_gateway_attaches_is_not_run_again` and the two after it, in `crates/sim/tests/contract`.

Runs: the new simulated tests failed without the fix. On real processes the outside script and its control passed, once each.

Cost: four bytes in each trip, a small record for each stop of a machine that has no gateway, and a new stored table with up to 16 names for each endpoint.
