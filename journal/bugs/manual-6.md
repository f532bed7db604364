# manual-6: nodes with disks from before a restore did not all join the history that serves

Status: fixed

Found by an independent test of the operator's manual (a model). Three former members started with their later disks, and one said for good that it had "different histories". See `testing/bugs/manual/old-disks-never-join.py`.

Cause, as read: a node that had given way was outvoted back by its two old fellows, as in [manual-5](manual-5.md). And nobody asked a rival again, so one that had given way since stayed a rival, and a node that had missed the leader's greeting never heard that the shard serves.

Fix: a replica is not outvoted back into a history that it has given up. Four times a second it asks its rivals again, and the members that they name.

Test: `witnesses::every_node_with_a_disk_from_before_the_restore_joins_the_history_that_serves`.

Cost: those packets, while a replica has a rival.
