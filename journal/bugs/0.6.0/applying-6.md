# applying-6: `apply` said that nothing was changed after it had added three nodes

Status: fixed

Found by an outside test of changing a cluster (a model). One file added three nodes to three, and a rule.

Cause: the first step brought the new voters, so the second lacked votes. Its error did not know of the first.

Fix: `apply` and its dry run refuse a file whose second step could not be agreed. An error after the first step says what was agreed.

Test: `apply_refuses_rules_whose_second_step_could_not_be_agreed`, which fails on the old code. No test reaches the new error.

Runs: The finder's script and its control each passed once on real processes.

Cost: such a change takes two commands.
