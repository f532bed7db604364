# mounts-4: a second upgrade ran a shard from the nodes that going back had abandoned

Status: fixed

Found by an outside test of mounts and upgrades (a model), beside the fix for [files-3](files-3.md). Nodes were replaced under 0.7.0, and the cluster went back to 0.6.0 and changed no layout there. The next upgrade retired the nodes with the present data. A stop was lost, and its machine drove.

Cause: with no version of 0.6.0's, going back passed for a restore. The guess that this forgets nothing was wrong: it keeps every change of the layout, and so forgets data.

Fix: the nodes [vote on whether they went back](../../going-back.md). A first fix only refused to start, went by file times alone, and was unknown to `check` ([vaults-7](vaults-7.md)). It is removed.

Nodes that were added in between are retired, and run their old data until they are called. That is [applying-13](applying-13.md), and the changelog says to delete that data.

Tests: `a_second_upgrade_retires_no_node_that_has_run_since_going_back` on real processes, with each of the two traces of 0.6.0. `own_files::a_second_upgrade_keeps_the_older_layout_if_and_only_if_most_nodes_went_back` passed 3,000 seeds, and fails at the first without the vote.

Runs: with the real 0.6.0, the finder's script passed once each as it is, with one node replaced, with the added nodes wiped, and as its control.

Cost: at a second upgrade no node serves until most have started. A cluster whose key is from before 0.7.0 keeps one more small file in `layouts/`.

Since 0.8.0 such a start is [refused](../../going-back.md). The vote and its tests are gone, and `an_upgrade_after_going_back_is_refused_until_layouts_is_deleted` takes their place.
