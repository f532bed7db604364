# jobs-1: `apply` retired three nodes while only they had a topic's files

Status: fixed

Found by an outside test (a model), in 2 of 2 runs. Two of three retiring nodes stood still for 1.5 s each while files were copied. `apply` exited with 0, the new voters had at most 2,846 of 8,487 files for good, and a reader got 8,049 of 25,000 records.

Cause: a member that is not in step may lose its seat before its files are copied, since it hands them out later. But `drain`, `replace` and `apply` asked only about seats, and nobody hears a retired node.

Fix: a leader's answer names the members that have not said, under the present seats, that they have every file. A node has left only once there is none. See [the decisions](../../topics-lose-nothing.md).

Cost: those commands take as long as the copy, also for a node that is dead.

Tests: `whenever_a_drain_succeeds_three_members_have_each_file`.
