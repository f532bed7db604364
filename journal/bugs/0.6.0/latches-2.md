# latches-2: a restore's own default stop ends the hold, if the trip is a pause

Status: fixed

Found by an outside test of the fixes to holds (a model), in 2 of 2 runs. The default stop set a timer for its resume, which freed a machine whose other stop was lost.

Cause: the fix of [recheck-1](recheck-1.md) let a trip's resume of any origin end the hold. We had wrongly taken that to be safe, since it follows the default stop.

Fix: only a message from somebody else ends a hold, or [a resume that one has asked for](latches-6.md).

Test: `holds::neither_a_routine_move_nor_the_end_of_a_pause_ends_a_hold` in `crates/tidegate/tests/turns`.

Cost: none.
