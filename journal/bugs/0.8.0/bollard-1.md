# bollard-1: after a lost move back, a running button's stop skips a machine and reports success

Status: fixed

An outside test (a model) found it in 6099ad2e. A machine moves to another set, and later back. `--accept-loss` loses the move back. A button that had followed both was not refused, and `status` did not name it. It is a second case of [winch-7](winch-7.md).

Cause: a move back gives the digest of an earlier cluster again. Nodes and the follower asked only whether the client's cluster was in the lineage, so they took it for one that is behind.

Fix: a client's Hello has a digest of its whole lineage, which must be a beginning of the node's. The follower compares lineages in the same way.

Cost: such a client must be restarted, even if the cluster later has its actors by another way. A node hashes its lineage at each Hello of a client that has grown.

Test: `a_client_that_has_followed_a_move_back_is_refused_by_a_node_that_has_lost_it` in `crates/link/tests`, and `finds/winch/clients-keep-a-lost-layout.py --back`.
