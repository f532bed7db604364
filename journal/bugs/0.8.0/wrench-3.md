# wrench-3: a drained node gets replicas again, after a zone's retirement or its zone's first shard

Status: fixed

Found in 0.8.0 by an outside test (a model).

- **Kind:** other. Nothing is lost. Shards stay on a node of which the operator was told "may be stopped", and `status` is healthy.
- **Takes:** No fault. A node is drained or replaced, and a zone later retires into its zone. With `--no-shard`, its zone had no shard yet.
- **Seen:** `apply` moves the retired zone's shard onto the drained node, for good. By hand, with a drained node in each zone, each zone's shard took the other's drained node, while a free node stayed empty.
- **Cause (read):** A drain is stored only in the shards that were near the node at the time. `tell_drains` (`crates/proto/src/shard/membership.rs:448`) tells only shards with a higher number, and `inherit_drains` (line 473) is obeyed only by a shard that has never had an order.
- **Same mistake elsewhere:** A shard that `go-on-without` starts empty, if no shard with a lower number is in its zone (read only).
- **Runs:** 2 of 2, and `--no-shard` 2 of 2. Controls 0 of 2.

Fix: a leader tells its drains to every shard that could use the node. A shard takes them unless it has itself been told to undrain that node, which it now logs (`shard/drains.rs`). If no shard is near a node, `drain`, `undrain` and `replace` give their order to the first shard.

Drains in the layout would need a majority of all nodes, so a zone that is cut off could not drain. A repeat by `apply` would be lost with the command.

Cost: twice as many words about drains, one a second for each pair of shards in the zone. A shard may take a drained node for up to a second before it hears, and then leaves it.

Test: `seats::a_drain_reaches_every_shard_that_could_use_its_node_and_undoes_no_undrain` in `crates/sim/tests/contract`, `the_first_shard_of_a_zone_leaves_a_node_that_was_drained_before_it` in `crates/tidegate/tests/commands`, and `testing/bugs/run.py wrench-3`.
