# disks-9: a disk with no free inodes: the node cannot start again

Status: fixed

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- Takes: another program fills an ext4 disk with small files.
- Seen: `status` is healthy, and a restart ends with "cannot open keepers.txt.draft: No space left on device": 3 of 3 runs. The control, one large file, passed 2 of 2.
- Cause: the reserve and the gauge know only bytes (`crates/store/src/disk.rs:65`), and each start makes new files (`opening.rs:76`).

Fix: the spare files of [reports-1](reports-1.md). Where the file system keeps no space for root they are empty, and hold only their inodes.

Tests: `tests::spares` in `crates/store`, and `testing/bugs/disks/disk-out-of-inodes.py`.

Cost: about 35 more files in a node's directory.
