# operator-2: appended actors were placed on a retired node, and never started

Status: fixed

Found by an independent test of the operator's procedures (a model). The old file was refused too, since the nodes had recorded the new one. See `testing/bugs/operator/append-after-retire.py`.

Cause: placement ignores `retired`, and a shard's first start needs all three nodes.

Fix: such a shard starts on other nodes of its zone (`crates/proto/src/founding.rs`). One node asks the whole zone whether the shard has ever run. If none says so, it gives the retired nodes' seats to stand-ins, and an ordinary first start follows. The nodes' registers tell a new shard from one whose disks are lost. Placement cannot skip the node, since the file does not say which shards are older than the mark.

Fixes that failed: at first nodes refused such a file. That shut out sound nodes with old disks (procedures-3). Then only `check` refused, so an operator who skipped it still got shards that waited. And the first draft of this fix would have started a zone anew, empty, after a restore of copies that were all of retired nodes. So the zone's first shard must be known to have run. Until then the shard waits, and `status` says what to do. That guard was not enough either ([restores-1](restores-1.md)).

In 0.5.0 a new shard whose three nodes were all retired still waited, since nothing told it from a restored one. Now a node notes in `appended.txt` each shard of its zone that is new to its data while those three are retired. The shard starts once every node of the zone has that note, and none knows that it has run. A restored copy knows the shard, and an empty directory has no data, so neither makes the note. One node's note would not do, since its disk may be an old one.

Tests: `actors_that_are_appended_on_a_retired_node_start_without_it`, `actors_that_are_appended_on_three_retired_nodes_start_though_a_node_restarts`, and `founding::*` in `crates/sim/tests/contract`.

Cost: one more file, on nodes that saw such a shard appended. That shard still waits if a node of its zone is empty at the append or loses its disk before the start, or if 0.5.0 saw the append. `check` no longer refuses the file.

Later: `apply` knows which shards are new, and [places none on a retired node](../applied-steps.md). `founding.rs` and those tests went, and `new_actors_keep_off_a_retired_node` took their place.
