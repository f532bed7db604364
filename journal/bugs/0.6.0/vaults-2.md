# vaults-2: after a restore, an older key file undid a rotation

Status: fixed

Found by an outside test of backups and keys (a model). The data and the key file were put back to before a rotation, and a key of the retired secret resumed a machine.

Cause: only the data directory remembered a rotation.

Fix: a node also keeps its rotations in `layouts/`, and reads both files. Revocations were there already.

Test: `an_older_key_file_undoes_no_rotation`, on real processes, fails without the fix.

Runs: the finder's script passed once with all nodes restored, and once with one emptied.

Cost: undoing a rotation takes deleting two files. One that was finished under 0.6.0 is copied there at the first start of 0.7.0.
