# gates-9: a carrier that turned back was told `joined` for a stopped zone, with no stop

Status: fixed

Found by an independent test of the gateways (a model). Its random load found it. The carrier's shard was down as the quay was stopped, while it was crossing out. It then joined the quay again. Script: `testing/bugs/gates/turning-back-into-stopped-zone.py`.

Cause: only an actor that entered asked the warden. One that was still a member was told at once, though a member can miss a stop.

Fix: a member with a trip that joins again asks too, under a new version of its place, so that no earlier answer counts.

Test: `stopped_sets::a_member_that_joins_again_gets_the_stop_that_it_has_missed` in `crates/tidegate/tests/turns`.

Cost: such a join waits for the keepers and the canvass, about 0.2 s by design, and for as long as one of their shards is out of reach.
