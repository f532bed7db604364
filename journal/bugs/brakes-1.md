# brakes-1: a zone stop that braked by its trip alone was forgotten

Status: fixed

Found by an independent test of the gateways (a model). The member's shard had no quorum until the stop's deadline. The member was latched by its default stop, and a later joiner drove in. Script: `testing/bugs/brakes/braked-stop-forgotten-by-set.py`.

Cause: only a leader that admitted the stop told the warden. The trip and the default stop named no set.

Fix: a replica that receives a set's stop tells its leader until it sees that in the committed log. The trip and its default stop also name the set and the stop's age, so either the replica or the gateway may crash. A joiner's canvass has two rounds, so that a shard that has just come back hears of such a stop before it answers.

Test: `stopped_sets::a_stop_that_only_tripped_has_stopped_the_set`, with `a_crashed_gateway_stops_no_set` for the opposite mistake, in `crates/tidegate/tests/turns`.

Cost: a join of an actor with a trip takes about 50 ms longer, and twice the canvass's packets. If the replica and all the gateways that it tripped crash before the shard has a quorum, nothing remembers the set; the sender was told `Unconfirmed`.
