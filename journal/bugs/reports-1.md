# reports-1: on ext4 that root has filled, the reserve is useless: no node can start again

Status: fixed

Found by an independent test of reports and logs (a model). Lines of code below are those of 27bd9fb.

- Promised: "can be killed and restarted". Kind: hang; a shard is down once two of its nodes have restarted.
- Takes: the documented deployment (ext4, `User=tidegate`), with mkfs's defaults. A program of root's, such as a log, fills the disk once.
- Saw: the restart ends with "cannot write keepers.txt.draft: No space left on device". The reserve has gone from 10 MiB to 0. After a second node's restart stops are `unconfirmed`. 3 of 3 runs. Control (an ordinary user fills it): both restart, and the reserve stays.
- Cause: the reserve is spent by shortening its file (crates/store/src/reserve.rs:134). ext4 keeps 5% for root, and gives another user no block while the free count is under that. So whatever is freed goes to root. Only overwriting or renaming blocks that it holds would work.

Fix: each directory holds spare files (`crates/store/src/spares.rs`). On a full disk a checkpoint, roster, stretch or small snapshot is written over one, which then changes names with the file that it replaces. Obsolete files become spares too. Cutting a spare to length would give its last blocks to root, so the file is padded instead, and ends with its length. Stretches are cut at 1 MiB on such a file system, so that each fits a spare. A running node leaves the spares that its next start needs. The same files mend [disks-9](disks-9.md).

Tests: `tests::spares` in `crates/store`, with 20 starts and with 150 crashes on such a disk, and `testing/bugs/reports/root-fills-ext4.py`.

Cost: on a file system that keeps space for root, about 40 MiB more disk, and as much again as the log has yet to file. Large states have up to 16 times as many stretches there, each with a sync of the directory. A program from before this fix takes a padded file for a damaged one.

Left: a snapshot of over 1 MiB still waits for room, and so does a new segment. So stops go on for good only while the state stays under that. With all three disks full and no gateway attached, the state grew by about 40 bytes a stop, probably with reports whose turns wait for room. After about 31,000 stops the spares were used up and stops were `unconfirmed`. That guess was wrong: see [spares-2](spares-2.md), and [spares-1](spares-1.md), whose fix also lifts that limit. In that run each node could still be restarted, and all served again once there was room.
