# operator-2: appended actors were placed on a retired node, and never started

Status: partly fixed

Found by an independent test of the operator's procedures (a model). The old file was refused too, since the nodes had recorded the new one. See `testing/bugs/operator/append-after-retire.py`.

Cause: placement ignores `retired`, and a shard's first start needs all three nodes.

Fix: `check`, where it can see the nodes' data, refuses a new shard on a retired node, and says how to add the actors: with that node back for one start. Placement cannot skip the node, since the file does not say which shards are older than the mark. Starting such a shard on a spare was considered and not tried: empty replicas cannot tell it from an old shard whose disks are lost. A cluster whose directories are all empty is not checked, and still waits.

A fix that failed: nodes refused such a file too. That shut out sound nodes with old disks (procedures-3), and was undone. So an operator who skips `check` still gets shards that wait. The script shows that with `unchecked`, which is expected to fail.

Test: `actors_are_not_appended_on_a_retired_node_and_leave_a_drained_one`, which also follows the advice.

Cost: such an append takes further steps.
