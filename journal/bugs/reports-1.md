# reports-1: on ext4 that root has filled, the reserve is useless: no node can start again

Status: open

Found by an independent test of reports and logs (a model). Lines of code below are those of 27bd9fb.

- Promised: "can be killed and restarted". Kind: hang; a shard is down once two of its nodes have restarted.
- Takes: the documented deployment (ext4, `User=tidegate`), with mkfs's defaults. A program of root's, such as a log, fills the disk once.
- Saw: the restart ends with "cannot write keepers.txt.draft: No space left on device". The reserve has gone from 10 MiB to 0. After a second node's restart stops are `unconfirmed`. 3 of 3 runs. Control (an ordinary user fills it): both restart, and the reserve stays.
- Cause: the reserve is spent by shortening its file (crates/store/src/reserve.rs:134). ext4 keeps 5% for root, and gives another user no block while the free count is under that. So whatever is freed goes to root. Only overwriting or renaming blocks that it holds would work.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/reports/root-fills-ext4.py`.
