# operator-7: `drain` and `replace` never finished during a rolling upgrade

Status: fixed

Found by an independent test of the operator's procedures (a model). `move` also said that an actor ran on a node that could not lead it. See `testing/bugs/operator/drain-during-upgrade.py`.

Cause: a leader handed over only to the shard's home, even if that one's program may not lead, and never gives away its own seat.

Fix: a leader that is not wanted hands over to another member in that case. `move` exits with 1 and says why, if its node may not run the shard yet.

Test: `upgrades::a_leader_is_drained_though_the_next_in_line_has_a_lone_program`. What `move` says has no test.

Cost: none.
