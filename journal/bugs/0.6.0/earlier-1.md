# earlier-1: a node that was added by mistake could not be taken out of the file

Status: fixed

Found by an outside test of earlier releases' bugs (a model). All nodes had read the longer file. With the first one put back, none started.

Cause: by then the node was agreed, and a file that lacked it counted as a contradiction.

Fix: a file that lacks entries is old, as in [applying-7](applying-7.md). The nodes start, and the mistaken one stays in the layout until it is retired.

Test: `every_file_that_was_in_force_or_is_put_back_starts_a_node`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: none.
