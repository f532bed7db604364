# tokens-3: what late mounts left under the mount points passes for a backup

Status: limit, since what is left takes two wrong disks at the one start after 0.6.0

Found by an outside test of tokens (a model). Two nodes had each once started before their mount, and caught up into the bare mount point. When all three started so, the shard served from those directories, and the real disks later gave way. A confirmed turn was lost in 2 of 2 runs.

Cause: two old directories look like a restore, which needs no order. Machines do start stopped.

Fix: each directory has a name, and the file outside says which one last took entries, and of which shards. In [any other that is no copy](../../continuity.md#directories-that-a-node-has-left), those shards count as damaged. Two such replicas wait.

Tests: a case of `nodes_that_start_before_their_volumes_wait_and_overrule_nothing` in `crates/tidegate/tests/commands`, on real processes, which failed with the fix taken out. `a_directory_that_its_node_has_left_is_damaged_in_the_shards_that_were_held_elsewhere` and the test after it in `crates/store/tests/continuity.rs`.

Cost: a restore needs an order if it puts back the very directories or volumes that the nodes had left, and not copies of their files. The manual's mark avoids that.

The test that is expected to fail is that of [mounts-1](mounts-1.md), `such_a_directory_is_in_doubt_at_the_upgrade_itself`.

Since 0.8.0 the machines are [held](../../restart-hold.md) after that start, as after any restart, so none moves before an operator has checked the yard. `testing/bugs/turns/machine-restarts-by-itself.py --hidden` shows that with directories whose tokens were removed.
