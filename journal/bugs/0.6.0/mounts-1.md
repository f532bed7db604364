# mounts-1: what 0.6.0 left under the mount points serves in place of the real data

Status: limit, since what is left takes two wrong disks at the one start after 0.6.0

Found by an outside test of late mounts and restores (a model). Two nodes had once run 0.6.0 on their bare mount points. After one start of 0.7.0 with late mounts, a confirmed turn was gone, in 3 of 3 runs.

Cause: such a directory has no name, so the fix of [tokens-3](tokens-3.md) passed it over.

Fix: a directory with no name also counts as left behind if it is no copy, and was last started before the file outside was made. One that was started since is of a cluster that has gone back to 0.6.0.

The file outside also notes when 0.6.0 had last started on the directory that was upgraded. If one turns up on which it started later, the node refuses that and changes nothing in it. The error says how to go back to it. A shard serves from hidden data only if two of its nodes have some, so two volumes are kept, and each confirmed turn is on one of them.

Left: the first start after the upgrade. Nothing outside the data then says which directory ran last, and the hidden ones are whole directories of 0.6.0. Their later turns are lost, so the steps of that upgrade say to mount first. The fix also needs file systems that keep creation times.

Tests in `crates/store/tests/continuity.rs`: `a_directory_of_an_earlier_release_is_damaged_if_its_node_has_been_upgraded_on_another`, and the two after it. The last, `such_a_directory_is_in_doubt_at_the_upgrade_itself`, is expected to fail.

Cost: a volume that is rolled back to before the upgrade needs the manual's mark, or an order. A single node that was upgraded on hidden data stays down on its volume until that is moved aside, since it cannot know that it was the only one.

Since 0.8.0 the machines are [held](../../restart-hold.md) after that start, as after any restart, so none moves before an operator has checked the yard. `testing/bugs/turns/machine-restarts-by-itself.py --hidden` shows that with directories whose tokens were removed.
