# jobs-6: a leader with under 100 MB free kept the lead, and its readers all but stopped

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. The leader had 191 of 309 files. A reader got 66 records in 15 s, and every backup failed.

Cause: pages are read from the leader's disk, which refused each file that it fetched. Nothing handed the shard over.

Fix: a leader that has lacked files for 3 s hands over to a member that has them all, and a shard goes home only to a node that has them. See [the decisions](../../topics-lose-nothing.md).

Cost: a wiped home leads again only after its copy, and `move` waits for that.

Tests: `a_leader_whose_disk_takes_no_files_hands_over_until_it_has_them`.
