# applying-13: replaced nodes came back and ran a shard twice

Status: fixed

Found by an outside test of changing a cluster (a model). It was known before as known-3. Three retired nodes started with their first files, no data and no copy. A client with the first file had a lift delivered while the true crane was stopped.

Cause: the three know only each other.

Fix: in part, by the calls of [applying-5](applying-5.md). Once told, they stop hearing each other, and keep that on their disks. A node of the `node` command that has no layout joins no shard for a second, so that the call comes first.

The rest is fixed in 0.8.0: [a first start needs an order](../../founding-order.md). On loopback it does once any node has left its copy of the layout there, which `wiped_nodes_on_loopback_start_no_second_cluster_beside_one_that_is_down` tests.

Test: `own_files::retired_nodes_that_have_lost_everything_start_no_cluster_while_they_are_cut_off` and `a_new_cluster_runs_no_shard_until_it_is_founded_and_a_wiped_node_needs_no_second_order`. For the calls, `a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout` and `a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read`.

Runs: on a sound network the three led their shard in 9 of 9 starts before the wait for a call, and in 0 of 9 with it.

Cost: a cluster's first start takes a second longer, and `tidegate found`.
