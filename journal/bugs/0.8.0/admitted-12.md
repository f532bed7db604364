# admitted-12: a nightly backup replaced the only good one with an empty cluster's

Status: fixed

The manual warned of it, and an outside test showed it in 4 of 4 runs.

**Cause.** `backup` replaced any file that began like a backup.

**Fix.** `backup` replaces no file. It checks at its start, and its last rename fails if a file has come since.

**Cost.** A job that used one name must put the date in it, and delete old backups itself.

**Test.** `a_backup_replaces_no_file_and_writes_to_none_that_it_finds`, in `commands/backing_up.rs`.
