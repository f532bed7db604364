# applying-11: `check` passed a file on which the node did not start

Status: fixed

Found by an outside test of changing a cluster (a model). The node's data had been restored from before a node was added.

Cause: `check` and `layout --data` did not read the node's copy.

Fix: both do, and `check` also where the data directory is gone. For a node whose copy is elsewhere they take `--layouts`, as it does.

Test: `check_and_layout_know_what_a_restored_node_knows`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: none.
