# hands-3: a stop that counts while a gateway attaches can run again, and undo its resume

Status: open

Found by an outside test of the fix for [history-9](history-9.md) (a model), in 3 of 3 runs. That fix caused it. A stop and its resume were delivered between the two requests of a gateway that was 80 ms away. The turns were stop, resume, stop.

Cause: a gateway now gets trips while it asks to attach. But such a stop's command is for no attachment, so only a default stop could close the trip.

Fixed so far: the welcome names the latest stops that have counted with no gateway, and the gate closes their trips. It trades none for a default stop before its welcome. Comparing times would not do: a turn ends a millisecond after its stop is sent, and the clocks of such a link are 160 ms in doubt.

Left: the names are in the leader's memory, so a takeover during the attachment loses all but the last. And an actor's stop is not closed so, since a restored sender uses its numbers again. Both need a stored record of stops with their senders' epochs, for which there was no time. The fault is a needless stop. The fix of history-9 stays, since without it a machine is not braked.

Test: `open_trips::a_client_s_stop_that_counts_while_a_gateway_attaches_is_not_run_again` in `crates/sim/tests/contract`. `nor_is_an_actor_s` is expected to fail.

Cost: up to 16 names in a welcome.
