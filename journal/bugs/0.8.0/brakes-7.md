# brakes-7: the terminal's stop was latched as the quay's, and the quay's resume restarted the machine

Status: fixed

An outside test showed it in 3 of 3 runs. A fixed set's stop tripped a machine while two nodes were down. Its default stop had the fields of another set.

**Cause.** A trip named only dynamic sets. For any other, the leader took the default of any dynamic set that the actor was in. `Trips` kept one default for all fixed sets.

**Fix.** A trip [carries its stop's scope and fields](../../carried-stops.md), and the actor gets those. `Trips` keeps each set's default, and a gateway's crash leaves each of them.

**Cost.** After a gateway's crash, a machine in two fixed sets with different defaults needs both resumes.

**Test.** `a_stop_that_has_had_no_turn_gets_exactly_one_with_its_own_fields` and `a_crashed_gateway_leaves_the_default_stop_of_each_fixed_set`, in `turns/carried_stops.rs`.
