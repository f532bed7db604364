# operator-6: a node with an empty disk was ready before it had its shards

Status: fixed

Found by an independent test of the operator's tools (a model). A rolling reinstall then emptied two replicas. See `testing/bugs/operator/ready-with-empty-disk.py`.

Cause: a node knew only the shards that the cluster file or its disk named, and had no hindrance before it had heard from anyone.

Fix: a node is not ready until the leader of each shard near it has said where that is (`whereabouts.rs`). It asks if it is not greeted.

Test: `seats::a_stand_in_that_has_lost_its_disk_does_not_look_recovered_before_it_is`.

Cost: while another shard of its zone has no leader, a node with an empty directory is not ready, and one with data is ready 2 s later.
