# mounts-4: a second upgrade ran a shard from the nodes that going back had abandoned

Status: open

Found by an outside test of mounts and upgrades (a model), beside the fix for [files-3](files-3.md). Nodes were replaced under 0.7.0, and the cluster went back to 0.6.0 and changed no layout there. The next upgrade retired the nodes with the present data. A stop was lost, and its machine drove.

Cause: with no version of 0.6.0's, going back passed for a restore. The guess that this forgets nothing was wrong: it keeps every change of the layout, and so forgets data.

Fix: in part. A node refuses to start if 0.6.0 has started on its directory since its copy of the layout was written, and that copy retires a node. The error names a way on for a cluster that went back, and for a node that did so alone. It cannot choose, since a wrong choice on one node would take the whole cluster's rules back.

What is left: that upgrade needs an operator's step. The check compares two times of one machine, so it misses the return if the clock was set back or `layouts/` was copied in between, or if the file system records no creation times. A whole fix would have most nodes vote that they went back, and was not tried.

Tests: `a_second_upgrade_retires_no_node_that_has_run_since_going_back`, on real processes. `own_files::a_cluster_that_went_back_and_changed_nothing_keeps_its_nodes_in_the_next_upgrade` is expected to fail.

Runs, one each, with the real 0.6.0: the finder's script still fails, now because the upgraded cluster does not serve. With the steps that the error names, the stop and the turn survived.

Cost: that refusal.
