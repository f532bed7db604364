# tokens-4: a node that is left out of a restore undoes it, if one of its peers starts empty

Status: fixed by `backup` and `restore`; a limit of copies from earlier releases

Found by an outside test of the fixes for restores (a model). The shard takes the later log, so **a group can be half done** while `status` is healthy. It is the rest of admitted-10.

Cause: `is_partly_restored` wants two copies, and does not count an empty directory. By reading, a pair never has two either.

Fix: the shard waits if one member is a copy, another is a copy or has lost its data, and both lack a commit of the third. A newcomer's disk [says that it is one](admitted-20.md). The member that is out of a pair counts too, once it has been heard. While it is silent, a copy beside a later log is one bad disk, which a pair must survive: see [mounts-7](mounts-7.md).

An order that names an earlier log no longer sets that log aside. That would have left two blank members, and a second wait.

Test: `going_back::a_node_that_is_left_out_of_a_restore_makes_its_shard_wait_for_a_choice` in `crates/tidegate/tests/turns`, now with either peer empty, and with a pair. It failed with the fix taken out.

Cost: a byte in each claim. One copied and one empty disk beside an intact one now halt a shard until an order, where they used to cost only a resume.

The test that is expected to fail is that of [mounts-7](mounts-7.md), `so_it_does_in_a_pair_whose_third_member_starts_late`.

What was left is [mounts-7](mounts-7.md), which the identity of a restore ends. `a_node_that_ran_through_a_restore_stops_and_empty_disks_catch_up` and `a_disk_of_an_earlier_restore_has_no_say_after_an_older_backup_is_restored`, in `crates/tidegate/tests/commands`, leave a node out beside restored and empty ones.
