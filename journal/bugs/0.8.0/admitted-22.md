# admitted-22: a backup from after a rotation, with the first key file, let a stolen key resume

Status: fixed

The manual warned of it, and an outside test showed it in 4 of 4 runs.

**Cause.** Rotations were kept only beside the data and in `layouts/`.

**Fix.** Leaders give a backup the fingerprints of the secrets that they have seen rotated out. `restore` refuses a key file that has no other, and leaves the list beside the data, for the node's starts and its later backups.

**Cost.** Backups have format 2, which 0.8.0 refuses. Format 1 still restores, with no such list.

**Test.** `a_backup_keeps_out_the_secrets_that_were_rotated_out_before_it`, in `commands/backing_up.rs`.
