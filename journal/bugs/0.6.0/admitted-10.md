# admitted-10: one node that is left out of a restore undoes it for its shard

Status: fixed by `backup` and `restore`; a limit of copies from earlier releases

Found by an outside test of admitted bugs (a model). A group was then half done, in 4 of 4 runs.

Cause: the longest log won, although two members said that they were copies.

Fix: the shard waits for an operator if the third member has commits that both copies lack. Choosing the copies unasked could destroy the only disk with confirmed turns.

Test: `going_back::a_node_that_is_left_out_of_a_restore_makes_its_shard_wait_for_a_choice` in `crates/tidegate/tests/turns`.

Runs: the case and its control passed, once each.

Cost: one order.

The test that is expected to fail is that of [mounts-7](mounts-7.md), `so_it_does_in_a_pair_whose_third_member_starts_late`.

What was left is [mounts-7](mounts-7.md), which the identity of a restore ends. `a_node_that_ran_through_a_restore_stops_and_empty_disks_catch_up` and `a_disk_of_an_earlier_restore_has_no_say_after_an_older_backup_is_restored`, in `crates/tidegate/tests/commands`, leave a node out beside restored and empty ones.
