# procedures-1: one lost segment on one node kept appended shards from ever starting

Status: fixed

Found by an independent test of the operator's procedures (a model). Actors were appended while one of four nodes lacked a segment, and no node became ready. Script: `testing/bugs/procedures/damaged-disk-blocks-append.py`. No release had it.

Cause: the fix of recovery-2 took a damaged register to name every shard of the cluster file, the new ones too. The other nodes believed it, and waited for data that had never been. This had been noted as the price of a lost register, a rare thing; but any lost segment damages the register too.

Fix: it names only the shards in `layout.txt`, which is written before any shard can run.

Test: `cluster_file::shards_that_are_appended_start_although_one_node_has_lost_its_register` in `crates/tidegate/tests/api`.

Cost: none. If the node is damaged after the start that recorded the new shards, and before they have ever had a leader, they still wait for `go-on-without`: nothing then shows that they have not run.
