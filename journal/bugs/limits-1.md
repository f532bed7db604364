# limits-1: an interlock with many stops never opened again, or one stray resume opened 80 of them

Status: fixed

Found by an independent test of what is remembered within bounds (a model), with no fault. It took 1,260 senders, or 500 stops that were paired by a UUID. Script: `testing/bugs/limits/interlock-of-many-holders-never-opens.py`.

Cause: the fix of [rules-5](rules-5.md) put each stop that found no room under the empty name. Its own resume did not open that, and any with an empty field did.

Fix: safety messages have 80 KiB of room, not 24. Beyond that they close under a name that no message opens, and the manual says so. Counting them was ruled out, since a stray resume would free another's place.

Test: `cases::a_terminals_stops_each_have_their_own_resume_and_beyond_that_none_opens_the_interlock` in `crates/sim/tests/synchronizers`.

Cost: a stop to an interlock that is that full logs up to 80 KiB. Beyond it, the key needs an edit with `forget`.
