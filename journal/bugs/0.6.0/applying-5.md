# applying-5: a node that was retired while it was down accepted a revoked key

Status: open

Found by an outside test of changing a cluster (a model). It was started again, and the key read the old rules from it.

Cause: nobody hears or tells a retired node.

Fix: in part. The nodes in service call retired addresses as clients, about every 0.4 s between them, and tell any that answers the newest layout. Letting a retired node's envelopes in was considered and dropped: they would count as signs of life, and its seats would not be given away.

Two nodes now call without a pause. For its first second, or until another node answers it, a node of the `node` command gives nobody its history or its actors' states, and gives the layout's files only to operators.

What is left: while it is cut off, the node takes the key after that second. It cannot know of a revocation that it has not heard, and a last replica must pass trips and be readable. An operator's key gets the files at once, since nodes that start from seeds use one. No node in service hears the retired one, so the key can only read its old data.

Test: `a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout`, and `a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read`. `own_files::a_node_that_was_retired_while_down_refuses_a_revoked_key_while_it_is_cut_off` is expected to fail.

Runs: the finder's script and its control each passed once on real processes.

Cost: one sleeping thread in each node, and handshakes to retired addresses for good. A node that starts alone can be read a second later.
