# brakes-13: a button that repeated its stop kept the set from stopping a member that it could not reach

Status: fixed

An outside test showed it in 5 of 5 runs, with the manual's own loop. The unreached member took every move until 220 ms after the last repeat.

**Cause.** A set spreads a stop once it is 250 ms old. Each repeat replaced that time.

**Fix.** The wait counts from the first stop that has not been spread.

**Cost.** A set can spread a repeat that is still on its way. A member that has that holder's stop gets no further turn.

**Test.** `a_set_gives_a_member_the_stop_that_passed_it_by_if_that_is_backdated_or_repeated`, in `turns/carried_stops.rs`.
