# disks-7: an equipment follower with a slow disk passes the disk bound

Status: fixed

Found by an independent test of disks (a model). Lines of code below are those of 27bd9fb.

- Kind: broken promise.
- Takes: 50 ms a sync on one follower, and steady writes of 100 KB to 6 MB of equipment state.
- Seen: 986 to 1,081 MB on that disk after 90 s, against a bound of 518, in 3 of 3 runs. `status` exits with 0 throughout. The control peaked at 122 MB, and a planning shard at 202. At 100 ms the bound held.
- Cause, read and not traced: an equipment follower is never left behind, and the leader heeds only the roomier one (`crates/proto/src/shard/transfer/source.rs:104,116`). Its frames outrun its checkpoints, so segments pile up.

Fix: a follower says when its disk is swamped: its log passes the state by 64 MiB, or the disk is 200 MiB behind. An equipment leader then leaves it behind, as a planning one does much sooner, unless the commit needs it. Its checkpoints get the disk, and it catches up afterwards.

Tests: `room::an_equipment_follower_whose_disk_is_swamped_is_left_behind_unless_it_is_needed`, and `testing/bugs/disks/slow-follower-outgrows-bounds.py`, which peaked at 216 MB of disk with the fix.

Cost: if another replica fails while this one is behind, stops are confirmed only once it has caught up. Trips still brake.
