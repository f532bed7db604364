# hatches-2: after a restore, a carrier that waited to cross got no new stop of its old set

Status: fixed

Found by an independent test of the clients and gateways (a model). The old set's keeper had a copy from before the carrier joined, and the new set's keeper was down. Ten seconds after the start, a stop of the old set was reported as delivered to all, and the carrier drove. Script: `testing/bugs/hatches/crossing-carrier-misses-new-stop.py`.

Cause: the carrier had to enter its old set anew, but one that waits to leave never told the keepers. Since the fix of [starts-1](starts-1.md), its turns were not held either.

Fix: a member that must enter anew is marked in the log, and enters like one that stays: it is listed, gets the set's stops, and has no ordinary turn until then. Any other that is entering and waits to leave is listed too.

Test: `crossings::one_that_waits_to_cross_gets_the_stops_of_a_set_whose_owner_has_lost_it` in `crates/tidegate/tests/turns`.

Cost: the `joined` of such a crossing waits until the actor has entered its old set.
