# swarm-1: a node that had lost its seat stopped a resumed machine seconds later

Status: fixed

**Found by** the swarm, in seed 177, after an unrelated change had shifted its timing.

**How it showed.** The checker reported `lost_state`: a default stop had run just after the actors' last states were read. Its cause was a trip of 3.6 s before, handed to a gateway that had replaced the one which first got it.

**Cause.** A replica repeats a trip for ten seconds unless the gateway answers it, and gateways answer only the nodes that hold seats. When the drained node got its seat back, the new gateway greeted it, and got the trip.

**Fix.** A replica with no seat drops the trips that it has sent and that are past their deadline.

**What did not work.** The first guess was that the closing read itself had caused the trip, since the two were 0.3 ms apart. That was chance. The first test passed without the fix, because the node must get its seat back.

**Test.** `crates/sim/tests/contract/brakes.rs`: `a_node_that_has_lost_its_seat_trips_no_later_gateway`.

**Cost.** None. A seated replica that cannot hear a gateway could still trip its successor within ten seconds. The work on [gateways' answers](../gateways-answers.md) ended that: the first test of `crates/sim/tests/contract/successors.rs` failed before it, and passes since.
