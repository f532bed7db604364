# gates-7: an alarm's move to its own endpoint followed a neighbour's later stop

Status: fixed

Found by an independent test of the gateways (a model). With no trip declared, any actor of the shard may command an `each` endpoint. Script: `testing/bugs/gates/alarm-follows-neighbours-stop.py`.

Cause: the fix of brakes-12 had a short cut, which looked only at the owner's line to its own endpoint. That is right only with a trip.

Fix: the short cut is gone.

Test: `origins::nor_a_neighbours_stop_of_its_own_endpoint` in `crates/tidegate/tests/turns`.

Cost: each try of an alarm to equipment looks at all of its shard's lines.
