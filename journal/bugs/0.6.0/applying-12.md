# applying-12: a killed `apply` left a node drained and not retired

Status: fixed

Found by an outside test of changing a cluster (a model). Ten seconds later the node held nothing, and `status` was healthy.

Cause: the drain was logged before the vote.

Fix: `apply` gives an order that is not logged, and lapses 3 s after it was last repeated. The other way was a version that marks the node as leaving, for the nodes to finish. That needs a second vote, and proof that silent shards have left.

Test: `the_drain_of_an_apply_that_is_killed_is_undone`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: a drain that outlasts `--timeout` is undone too. `drain` first keeps it.
