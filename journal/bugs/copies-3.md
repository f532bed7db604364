# copies-3: `go-on-without` times out if the node with the wrong history has been stopped

Status: fixed

Found by an independent test of the fixes to restores (a model), once on this code and once on an earlier build. The shard stays down, and nothing is lost. `status` names the stopped node, and the command takes it.

Cause: only the named node's own replica gave way. The others kept its claim as a rival's, and took the order to give its seat away for one that they had obeyed already.

Fix: an order that names a silent node writes its claim off, so that the shard waits for it as for any dead member (`Replica::write_off`). Nodes that have its seats by hearsay alone, and no entry that the other side lacks, are told to give way. The command then gives the seat to a spare.

The first version gave the seat away at once. In 3 of 6,000 simulated restores that led to a wait which naming the wrong disks did not end, in one because the abandoned history had taken the order. Now the seat goes only once no replica is in doubt, and all 6,000 pass. None lost a stop in either version.

Cost: one more message on the wire. If another member is empty too, the shard then waits for its data, which takes a second command.

Tests, in `crates/sim/tests/contract`: `witnesses::the_history_of_a_node_that_has_been_stopped_is_given_up_and_then_its_seat` and `witnesses::so_is_a_log_that_disagrees_under_the_same_seats`, which fail without the fix, and `pasts::nor_if_the_operator_stops_a_node_before_giving_it_up`. The model check has no such order. `testing/bugs/copies/go-on-without-a-stopped-wrong-disk.py` and its control pass.
