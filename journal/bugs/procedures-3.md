# procedures-3: a sound node that was away during an append refused to start

Status: fixed

Found by an independent test of the operator's procedures (a model). A node was down while actors were appended, and a node of their shard was later retired. It came back with its intact disk, and said that those live actors "would never start". Script: `testing/bugs/procedures/old-disk-after-append-and-retire.py`. No release had it.

Cause: the fix of operator-2 took a shard that the node's own `layout.txt` lacks to be new to the cluster. Any disk may be old.

Fix: nodes no longer refuse. `check` does, if no directory that it can read has the shard, and says that this is all it knows. To refuse only on the shard's own members was considered: their disks may be old copies too.

Test: `cluster_file::a_node_that_was_away_while_shards_were_appended_and_their_node_retired_starts` in `crates/tidegate/tests/api`. The test of operator-2 no longer expects a node's refusal.

Cost: operator-2 was open again for an operator who did not run `check`. Its later fix needs no refusal at all.
