# disks-7: an equipment follower with a slow disk passes the disk bound

Status: open

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- Takes: 50 ms a sync on one follower, and steady writes of 100 KB to 6 MB of equipment state.
- Seen: 986 to 1,081 MB on that disk after 90 s, against a bound of 518, in 3 of 3 runs. `status` exits with 0 throughout. The control peaked at 122 MB, and a planning shard at 202. At 100 ms the bound held.
- Cause, read and not traced: an equipment follower is never left behind, and the leader heeds only the roomier one (`crates/proto/src/shard/transfer/source.rs:104,116`). Its frames outrun its checkpoints, so segments pile up.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/disks/slow-follower-outgrows-bounds.py`.
