# operator-5: after a restore, a node that had no backup made the cluster forget a new stop

Status: fixed

Found by an independent test of the operator's tools (a model). A node that was added after the backup came up late with its later seats and log. The restored shard took both, and a stopped crane lifted. See `testing/bugs/operator/restore-after-added-node.py`.

Cause: a restored shard used the same terms and versions again, and nothing said which history a log or seats were from.

Fix: each election of all members draws a random stem for its terms, from the numbers of the runs that take part. A log keeps where each earlier stem ended (`replication/ancestry.rs`), and seats travel with that of a committed entry (`claims.rs`). Seats of another history change nothing, and their holder gives way to the history that serves. A route from a replica that serves overrules a higher version, so a client that runs through a restore finds its shard.

What failed on the way: a leader that woke from a pause still called itself serving, and took the restored shard with it; the simulator showed that. The model showed that one member's word, passed on by a second, counted as two, and that a first commit could be forgotten before it was on disk. A pair no longer outvotes a replica, a witness needs its own log, and a log from an unknown election doubts the claim.

Test: `histories::a_member_that_had_no_backup_undoes_no_turn_of_the_restored_shard`, the tests beside it for a paused member and a running client, and the model's walks with `--restores`.

Cost: about 10 bytes in a shard's meta for each election of all members, twice, up to 128 of them, and 4 bytes in each message between replicas once seats have changed. A node from the other history joins a second after the shard has begun to serve. If it is first heard during a blackout and holds a seat, the shard waits for an operator. A node without a copy that is heard before the restored shard's first commit cannot be told from the one good disk, so its later turns come back.
