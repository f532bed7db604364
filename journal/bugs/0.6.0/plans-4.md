# plans-4: a nearly empty calendar refused a long normal group

Status: fixed

Found by an outside test of the latest fixes (a model), on real processes with no fault. Beside five brief groups a second, a normal group of 50 ms with 2 s was refused in 3 of 3 tries. The fix of [strain-11](strain-11.md) caused it.

Cause: bookings counted as one run if they were close by the measure of the new group's hold.

Fix: they must also be close by their own length.

Test: `floods::brief_groups_that_lie_far_apart_leave_room_for_a_long_one` in `crates/sim/tests/contract`. It was not run without the fix.

Cost: none. The gaps themselves let 57 of a burst of 500 normal groups through in one run of that test, where 97 had passed.
