# operator-2: appended actors were placed on a retired node, and never started

Status: partly fixed

Found by an independent test of the operator's procedures (a model). The old file was refused too, since the nodes had recorded the new one. See `testing/bugs/operator/append-after-retire.py`.

Cause: placement ignores `retired`, and a shard's first start needs all three nodes.

Fix: nodes, and `check` where it can see their data, refuse a new shard on a retired node before any file is changed, and say how to add the actors: with that node back for one start. Placement cannot skip the node, since the file does not say which shards are older than the mark. Starting such a shard on a spare was considered and not tried: empty replicas cannot tell it from an old shard whose disks are lost. A cluster whose directories are all empty is not checked, and still waits.

Test: `actors_are_not_appended_on_a_retired_node_and_leave_a_drained_one`, which also follows the advice.

Cost: such an append takes further steps.
