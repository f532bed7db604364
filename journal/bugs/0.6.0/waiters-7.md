# waiters-7: a half-logged bulk payload starves large control messages

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. Beside a flood of normal messages, 15 of 15 control messages of 60 KB failed, as in [strain-5](strain-5.md).

Cause: a payload that has been begun stays first, and `may_use_reserve` went by its priority.

Fix: it goes by the most urgent one that waits.

Test: `floods::a_large_bulk_message_that_a_flood_starves_holds_up_no_large_control` in `crates/sim/tests/contract`. It failed without the fix.

Cost: the control message still waits for the rest of that one payload to be logged.
