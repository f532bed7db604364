# gates-4: after its gateway crashed, a carrier in two zones was latched for the wrong one

Status: fixed

Found by an independent test of the gateways (a model). The quay's stop braked the carrier by its trip alone, and the gateway restarted. Its default stop was the yard's, so the yard's resume let it drive in the stopped quay. Script: `testing/bugs/gates/crashed-gateway-forgets-zone.py`.

Cause: a new gateway owed one stop of each kind, with no set, and the shard chose the last of the actor's sets. The fix of turns-3 had covered only a gateway that knows its trip.

Fix: it owes each default stop that differs among the actor's sets. Such a request names a set without stopping it. Going by the stops that the shard has noted was ruled out, since the one replica that had the stop may have restarted too.

Test: `stopped_sets::a_crashed_gateway_costs_the_stop_of_each_zone_that_its_actor_is_in` in `crates/tidegate/tests/turns`.

Cost: a crashed gateway of a carrier in two such zones costs both zones' resumes.
