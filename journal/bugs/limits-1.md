# limits-1: an interlock with many stops never opened again, or one stray resume opened 80 of them

Status: fixed

Found by an independent test of what is remembered within bounds (a model), with no fault. It took 1,260 senders, or 500 stops that were paired by a UUID. Script: `testing/bugs/limits/interlock-of-many-holders-never-opens.py`.

Cause: the fix of [rules-5](rules-5.md) put each stop that found no room under the empty name. Its own resume did not open that, and any with an empty field did.

Fix: safety messages have 80 KiB of room, not 24. Beyond that their holders go on in a chain of further cells, each of which keeps the one before it closed. Counting them was ruled out, since a stray resume would free another's place.

The first fix closed the key for good beyond 80 KiB, and narrowed the manual to say so. A key that 0.5.0 closed in that way still needs `forget`, since the names are lost.

Test: `cases::any_number_of_stops_each_have_their_own_resume` and `cases::a_crowd_of_stops_outlasts_a_restart_and_an_edit` in `crates/sim/tests/synchronizers`.

Cost: a stop to an interlock that is that full logs up to 80 KiB for each cell that it changes, and the holders' memory has no bound. While a key has further cells, a safety timer from before a takeover may not open it.
