# applying-7: a file that was merely old kept a node from starting

Status: fixed

Found by an outside test of changing a cluster (a model). The node had version 2 of the file while version 3 was in force.

Cause: a node recognised only the last files that it had itself had.

Fix: a version remembers all earlier ones, and a file that lacks nodes gets the agreed ones. A node also starts on a file from before it was added. See [A file is a proposal](../../files-as-proposals.md).

Versions that 0.6.0 replaced are not remembered. Such a file is recognised unless it has other actors.

Test: `every_file_that_was_in_force_or_is_put_back_starts_a_node`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: 16 bytes in the head for each version.
