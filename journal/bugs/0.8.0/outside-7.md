# outside-7: with `topics/` on a volume of its own, `restore` failed half way and no node started

Status: fixed

An outside test found it, in 3 of 3 runs. With a link in its place, the files silently went to the data's own disk.

**Cause.** `restore` moves the old data aside by renaming, and first tried that after it had barred the node's start.

**Fix.** Before it changes anything, it refuses a directory of which any part is a link or another mount.

**Cost.** Such a volume must be unmounted for a restore.

**Test.** `a_restore_changes_nothing_if_a_part_of_the_data_is_elsewhere`, in `commands/backing_up.rs`.
