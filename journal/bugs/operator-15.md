# operator-15: `drain` said "may be stopped" of a node that held seats

Status: fixed

Found by an independent test of the operator's procedures (a model). The node had been marked retired first, its zone had been changed, or actors were appended later. See `testing/bugs/operator/drain-says-done.py`.

Cause: `drain` asked only the shards that the file put near the node. Its order was only in the logs of the shards that existed then.

Fix: it surveys all shards, and also orders those that name the node; a retired node has its zone's shards since losses-9. A leader tells later shards of its drained nodes, and one that has never had an order takes them over. `undrain` always counts as an order, so nothing can undo it. A shard of another zone that does not answer is not waited for.

Since [manual-4](manual-4.md) the nodes refuse such a change of zone.

Test: `no_node_starts_if_one_that_holds_a_shard_changes_its_zone`, and `seats::a_shard_that_has_had_no_order_inherits_a_drain_until_it_is_undrained`.

Cost: `undrain` and `replace` take half a second more. While a node is drained and not retired, each leader sends a lazy frame a second to the replicas of its zone's later shards. An appended shard is on the drained node for its first seconds.
