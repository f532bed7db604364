# disks-1: after a restore, one old disk overruled two intact ones

Status: fixed

Found by an independent test of disks (a model). A node was given its latest backup, from before the restore. In a blackout that copy won. See `testing/bugs/disks/old-copy-after-restore.py`.

Cause: the highest position won, whichever history it was from.

Fix: no election begins while members' logs disagree (`replication/forks.rs`). One that is known to be old, or that disagrees with two sound ones, is set aside: its replica goes on as a blank one, and the disk keeps the log until a leader's replaces it. Otherwise the shard waits, and `go-on-without` names the side to give up.

What failed on the way: letting a pair's healthy member win. The model showed that it may be a replaced process, so it wins only if its log is also the later.

Test: `histories::one_disk_from_before_a_restore_overrules_nothing`, `two_histories_with_nothing_to_choose_between_them_wait_for_an_operator`, and the model's walks with `--restores`.

Cost: a pair that is given a disk from a later, abandoned history waits for an operator. So, rarely, does a shard with one bad disk whose other two differ by entries that never counted.
