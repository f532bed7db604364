# disks-5: one slow disk kept an election of all three from ever ending

Status: fixed

Found by an independent test of disks (a model). With syncs of 700 ms no shard had a leader after 30 s. See `testing/bugs/disks/slow-disk-never-elects.py`.

Cause: a vote waits for a sync, and the next probe began another election first.

Fix: a member says when it is syncing an epoch, and no election begins meanwhile.

Test: `histories::an_election_of_all_three_waits_for_a_slow_disk`.

Cost: none.
