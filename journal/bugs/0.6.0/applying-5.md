# applying-5: a node that was retired while it was down accepted a revoked key

Status: fixed

Found by an outside test of changing a cluster (a model). It was started again, and the key read the old rules from it.

Cause: nobody hears or tells a retired node.

First fix, in 0.7.0: the nodes in service call retired addresses as clients, about every 0.4 s between them, and tell any that answers the newest layout. Letting a retired node's envelopes in was considered and dropped: they would count as signs of life, and its seats would not be given away. A starting node also let no key read for its first second. But one that was cut off took the key after that second, and an operator's key at once.

Fix: a node lets client keys read only under a [lease](../../read-leases.md) of 10 s from half of the voters. It replaces the wait of one second.

Tests: `leases::a_node_that_was_retired_while_down_lets_no_client_key_read_while_it_is_cut_off` and the others of that file. On real processes, `a_starting_node_leaves_time_for_that_before_it_begins_a_shard_or_lets_a_key_read`.

Cost: while a node hears under half of the voters, reading from it needs the cluster key.
