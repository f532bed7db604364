# applying-13: replaced nodes came back and ran a shard twice

Status: limit, since it takes three wiped nodes with an old file, and a cut

Found by an outside test of changing a cluster (a model). It was known before as known-3. Three retired nodes started with their first files, no data and no copy. A client with the first file had a lift delivered while the true crane was stopped.

Cause: the three know only each other.

Fix: in part, by the calls of [applying-5](applying-5.md). Once told, they stop hearing each other, and keep that on their disks. A node of the `node` command that has no layout joins no shard for a second, so that the call comes first.

What is left: while they are cut off, they serve. So do nodes that a program starts itself, until the call, since programs send at once after `start_node`. Their files, disks and packets are exactly those of a new cluster's first start. Only an order for every first start could tell the two apart.

Test: `a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout`, and `a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read`, which fails without the wait. `own_files::retired_nodes_that_have_lost_everything_start_no_cluster_while_they_are_cut_off` is expected to fail.

Runs: the finder's script and its control each passed once on real processes. On a sound network the three led their shard in 9 of 9 starts before the wait, and in 0 of 9 with it.

Cost: as for applying-5, and a cluster's first start takes a second longer.

The argument was checked again for 0.8.0. [The hold](../../restart-hold.md) would cover this if a first start counted as a restart. But then every new cluster needs the order, the tutorial's too, and the operator who has started the three by mistake would give it. The assumed faults allowed a former member any disk, so they now say that a retired node is not started with both its first file and no `layouts/`.
