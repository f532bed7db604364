# applying-5: a node that was retired while it was down accepted a revoked key

Status: open

Found by an outside test of changing a cluster (a model). It was started again, and the key read the old rules from it.

Cause: nobody hears or tells a retired node.

Fix: in part. The nodes in service call retired addresses as clients, about every 0.4 s between them, and tell any that answers the newest layout. Letting a retired node's envelopes in was considered and dropped: they would count as signs of life, and its seats would not be given away.

What is left: until that call, or for as long as it is cut off, the node takes the key. It cannot know of a revocation that it has not heard. It would have to refuse every client until it had heard another node, and then a last replica could pass no trip. No node in service hears it, so the key can only read its old data.

Test: `a_retired_node_that_returns_with_an_old_or_empty_disk_is_told_the_newest_layout`, which fails on the old code. `own_files::a_node_that_was_retired_while_down_refuses_a_revoked_key_while_it_is_cut_off` is expected to fail.

Runs: The finder's script and its control each passed once on real processes.

Cost: one sleeping thread in each node, and handshakes to retired addresses for good.
