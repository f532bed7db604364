# jobs-7: `status` succeeded while a replaced node had none of its topic files

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. Just after `is ready`, `status` exited with 0 while the node had 0 of 12 files.

Cause: only a survey that had found files lacking raised the alert.

Fix: each replica's status says whether it is whole, which it is not until this run has compared its disk with a current list. `status` fails until then. See [the decisions](../../topics-lose-nothing.md).

Cost: after a start, a shard with files is healthy one survey later.

Tests: `whenever_a_restarted_replica_is_healthy_it_has_each_file`.
