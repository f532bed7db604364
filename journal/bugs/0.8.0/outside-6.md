# outside-6: a backup took the owner and mode of a `.partial` file that someone else had made

Status: fixed

An outside test found it, in 3 of 3 runs. Another user then read the backup.

**Cause.** `backup` opened a draft that existed, and followed links.

**Fix.** It locks and removes an abandoned draft, refuses a symbolic link, and creates its own exclusively. It fails if that has been replaced by the end.

**Cost.** A backup's own name cannot end in `.partial`.

**Test.** `a_backup_replaces_no_file_and_writes_to_none_that_it_finds`, in `commands/backing_up.rs`.
