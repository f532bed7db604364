# users-1: the first stop after a client's pause was refused

Status: fixed

Found by an outside test of new users' clients (a model). After a pause of 10 to 58 s, a stop of 20 ms was `Refused(ClockTooUncertain)` on an idle cluster.

The report said that a client does not wait for a fresh clock sample. It was meant to (`net/cold.rs`), and the wait had three holes:

1. It was only a later time in the link's queue. Whatever else hurried that queue sent the stop along, such as the empty envelope that keeps a firewall open, which is due after any pause.
2. An envelope that had lain in the socket through the pause counted as a fresh sample. That fooled ordinary messages too.
3. It lasted 6 ms, which is less than a radio's round trip. After 60 s the session is gone, and it takes three round trips.

Fix: the link itself holds its safety frames until a sample comes. An envelope that is left over from a pause is no sample. The first request after a pause may take four of the link's round trips, but no longer than the doubt that it saves. Later requests keep the 6 ms, so a peer that hears and cannot answer delays no trip for longer than before.

The simulator did not tell a client that its session had been ended, as a real node does. It now does.

Test: `poor_samples::the_first_stop_after_a_client_s_pause_is_delivered` and the two after it in `crates/sim/tests/contract`, with pauses of 13, 40 and 75 s. `testing/bugs/reaching/paused-button.py` runs in CI.

Cost: the first message after a pause leaves one round trip later.
