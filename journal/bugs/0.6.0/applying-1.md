# applying-1: a revoked key resumed a crane after a restore

Status: fixed

Found by an outside test of changing a cluster (a model). Three nodes of six had an `mtu` of their own, and none of them kept a copy of the layout.

Cause: no copy was written while a node had an edit, and a minority's edit never ends.

Fix: the copy is always written. It also has the revocations that came with no vote.

Test: `a_node_with_an_mtu_of_its_own_keeps_a_revocation_through_the_loss_of_its_data`. It fails if an edit suppresses the copy.

Runs: The finder's script and its control each passed once on real processes.

Cost: one more file on each node.
