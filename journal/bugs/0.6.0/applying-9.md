# applying-9: a file that was put back kept its node from starting

Status: fixed

Found by an outside test of changing a cluster (a model). One node had read a file with a further node.

Cause: the node recorded the edit in `layout.txt` before any vote.

Fix: a SIGHUP records nothing. A start marks what is not agreed as proposed, and that binds only once an agreed version has it. `keepers.txt` is written when the rules are agreed.

Test: `every_file_that_was_in_force_or_is_put_back_starts_a_node`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: none.
