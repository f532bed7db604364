# tokens-2: the first start after the upgrade begins anew if the volumes are not mounted

Status: limit, since what is left takes two wrong disks at the one start after 0.6.0

Found by an outside test of the fixes for restores (a model). It is all of admitted-3, for that one start: **stopped machines drive, and the real data is then overwritten.**

Cause: 0.6.0 wrote no token, so an empty mount point looks like a new node.

Fix: the cluster's key says whether it is [older than tokens](../../continuity.md#a-cluster-from-before-tokens). Under such a key, a node with no log takes part in a first start only if it, a node of its zone or an informant knows of some shard that has run. Otherwise every shard waits for its data.

Test: a case of `nodes_that_start_before_their_volumes_wait_and_overrule_nothing` in `crates/tidegate/tests/commands`, on real processes. It failed with the fix taken out.

Cost: a cluster that starts afresh under a key of 0.6.0 or earlier needs `go-on-without` once, or new keys.

The test that is expected to fail is that of [mounts-1](mounts-1.md), `such_a_directory_is_in_doubt_at_the_upgrade_itself`.

Since 0.8.0 the machines are [held](../../restart-hold.md) after that start, as after any restart, so none moves before an operator has checked the yard. `testing/bugs/turns/machine-restarts-by-itself.py --hidden` shows that with directories whose tokens were removed.
