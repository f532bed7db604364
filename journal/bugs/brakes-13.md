# brakes-13: a replica that had missed a crossing tripped the carrier for the wrong zone

Status: partly fixed

Found by an independent test of the gateways (a model). The replica was cut off from its peers, but not from clients. It passed no trip for the carrier's own zone. Script: `testing/bugs/brakes/lagging-replica-and-sets.py`.

Cause: it went by its own state, however old.

Fix: each letter of a broadcast says what its sender knows: that the recipient is on its latest roll, or only witnesses an empty set. A witness is never tripped, and a replica that is out of step trips whoever is listed. Dropping the default stop of a needless trip was ruled out, since the latch must follow the brake.

Test: `stopped_sets::a_replica_that_missed_a_crossing_goes_by_the_senders_roll` in `crates/tidegate/tests/turns`.

Cost: none. If the sender has no roll either, the replica can only go by what it last knew, and can still be wrong both ways.

What is left has a test that is expected to fail: `testing/bugs/brakes/lagging-replica-and-sets.py --no-roll`.
