# applying-16: a revoked key sent through a follower that had not been told

Status: fixed

Found by an outside test of changing a cluster (a model). It was known before as known-25. Too few nodes ran for a vote, and two of three had the key file.

Cause: the leader believed a follower's word for any client.

Fix: no node takes another's word for a name that it knows to be revoked. That alone would let the key work once the follower led. So revocations, which only grow, also spread between nodes with no vote, from a key file or from `key revoke`.

Test: `a_key_that_one_node_has_shut_out_works_through_no_other`, which fails without the spreading, and `own_files::a_revocation_reaches_every_running_node_with_no_vote_and_outlasts_a_power_cut`. The leader's refusal has no test of its own.

Runs: The finder's script and its control each passed once on real processes.

Cost: a name in one node's key file is revoked on all. `layout.version` has a further field at its end.
