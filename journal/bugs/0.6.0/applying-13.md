# applying-13: replaced nodes came back and ran a shard twice

Status: open

Found by an outside test of changing a cluster (a model). It was known before as known-3. Three retired nodes started with their first files, no data and no copy. A client with the first file had a lift delivered while the true crane was stopped.

Cause: the three know only each other.

Fix: in part, by the calls of [applying-5](applying-5.md). Once told, they stop hearing each other, and keep that on their disks.

What is left: until the call, or while they are cut off, they serve. Their files, disks and packets are exactly those of a new cluster's first start. Only an order for every first start could tell the two apart.

Test: `a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout`. `own_files::retired_nodes_that_have_lost_everything_start_no_cluster_while_they_are_cut_off` is expected to fail.

Runs: The finder's script and its control each passed once on real processes.

Cost: as for applying-5.
