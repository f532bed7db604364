# losses-9: a backup from before a node was retired could not be restored

Status: fixed

Found by an independent test of restores (a model). The shards waited for the retired node, and `go-on-without` said that none did. See `testing/bugs/losses/restore-after-retirement.py`.

Cause: the command asked only the shards that can come to have a replica on the node, and a retired one has none.

Fix: it asks the shards of the node's zone, retired or not.

Test: `seats::a_retired_node_is_near_the_shards_that_a_backup_may_give_it`.

Cost: none.
