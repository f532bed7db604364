# seats-2: `go-on-without` refused nodes that `status` named

Status: fixed

An independent test of the fixes to restores (a model) left it as a lead. In four of seven waits of `testing/bugs/restores/pasts.py`, the command said that the node "is running, and no shard waits for its data".

Cause: each side of a rivalry names the nodes that it misses. `status` showed one replica's list, and the command kept another's. The command also asked only the members in its route, which are of one history.

Fix: `status` lists every node on which any replica finds the history in doubt. For a shard with no leader, the command asks the whole zone, and takes any node that an answer names. The model showed one more case: a node that the other side named ignored the order while it waited for a choice between two of its own fellows.

Tests: `go_on_without_takes_each_node_whose_history_status_doubts` in `crates/tidegate/tests/commands`. `pasts::*` in `crates/sim/tests/contract` check that the list has a wrong disk, and that giving up only those starts the shard with no loss.

Cost: the command takes half a second longer.
