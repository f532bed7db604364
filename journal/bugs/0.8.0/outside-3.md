# outside-3: topic files use up the inodes: machines get no commands, and often nothing frees them

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** crash or hang.
- **Takes:** No fault. A disk of the size that the manual asks for, with fewer inodes than the topics have files. The script has 40 topics on `mkfs.ext4 -T largefile`. No page tells an operator to count inodes.
- **Seen:** At 624 files, each disk had 513 MiB and 31 inodes free. Control messages to machines in other shards were refused. Stops were delivered. In 7 of 12 runs the topics' shard also committed nothing, so jobs were `unconfirmed`, and lowering the retention to 1 s freed no file. In 4 of those 7, a restart of all nodes did not help either. The alerts say that the disk has "under 100 MB free", and ask for more space.
- **Cause (read):** `crates/store/src/topic_files.rs:96` keeps 100 MB free, so that topics never take what the log needs. But `free_bytes` (`crates/store/src/disk.rs:91`) falls from all to nothing at 32 inodes. So topic files go on until the disk counts as full. If its log is full by then, the shard cannot commit the `Drop` that would free them.
- **Same mistake elsewhere:** With ext4's default of one inode for 16 KiB, it takes small files. A quiet topic gets a file each hour, whatever its size. So 256 such topics in six shards take 258,000 inodes in a week, and 13 million with a retention of a year.
- **Likely fix:** Keep some thousands of inodes free of topic files. Name inodes in the alert and in the manual. Let a `Drop` use the reserve.
- **Runs:** 4 of 4, and the control passed 2 of 2. Earlier forms of the script judged only the recovery, and their control passed 7 of 7.

Test: `testing/bugs/run.py outside-3` is expected to fail.
