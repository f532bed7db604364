# brakes-13: a replica that had missed a crossing tripped the carrier for the wrong zone

Status: fixed

Found by an independent test of the gateways (a model). The replica was cut off from its peers, but not from clients. It passed no trip for the carrier's own zone. Script: `testing/bugs/brakes/lagging-replica-and-sets.py`.

Cause: it went by its own state, however old.

Fix: each letter of a broadcast says what its sender knows: that the recipient is on its latest roll, or only witnesses an empty set. A witness is never tripped, and a replica that is out of step trips whoever is listed. Dropping the default stop of a needless trip was ruled out, since the latch must follow the brake.

That first fix left the case in which the sender has no roll either (`--no-roll`). Nobody within reach then knows who is in the set. The replica trips those that it last knew at once, and all other candidates of its shard once the sender has repeated the stop for 10 ms, or half its deadline, with no answer. Tripping them at once was ruled out: one replica that is cut off from a healthy pair would brake other zones' machines at every stop that an actor broadcasts.

Test: `stopped_sets::a_replica_that_missed_a_crossing_goes_by_the_senders_roll` and `with_no_roll_either_it_trips_all_who_may_have_joined_unless_a_leader_answers` in `crates/tidegate/tests/turns`.

Cost: needless trips, each of which takes a resume, when a shard has no quorum and the stop's sender no roll. No right answer can be had there, and a needless trip is the safe wrong one.
