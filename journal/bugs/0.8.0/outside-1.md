# outside-1: a backup whose volume hangs fills the nodes' disks, and the cluster refuses work

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** The volume that `backup` writes to stops answering, as a dead NFS mount does. Actors go on publishing. The nodes' disks are sound, and as large as the manual asks.
- **Seen:** The retention allows 48 MiB. Each node kept 330 to 345 MiB of topic files, until its disk was full. Then jobs were refused as `overloaded`, also those that publish nothing, and also after ten idle seconds. `status` shows `disk_short`, advises more space, and names no backup. Every other backup fails with "is in another backup". `--timeout` does not end the stuck one.
- **Cause (read):** `crates/proto/src/shard/filing.rs:202` deletes no file of a shard while it has a cut. That includes files that were written and have expired after the cut. The client's I/O thread renews the cut twice a second, whether or not its program takes anything (`crates/proto/src/client/backups.rs`, `Request::Keep`). So `FORGET_AFTER` never ends it. The cut also stays on a node that has handed the lead over.
- **Same mistake elsewhere:** The cut also holds a copy of the state, and the ways back of large actors.
- **Likely fix:** Spare only the files that the cut lists and has yet to send. Drop a cut that makes no progress, or when the disk is short. Show a running backup in `status`.
- **Runs:** 3 of 3. The control passed 3 of 3.

Test: `testing/bugs/run.py outside-1` is expected to fail.
