# healing-2: a restore does not stop a machine that is newer than the backup

Status: fixed

Found by an outside test of restores (a model). Its shard started as new, and it drove, in 3 of 3 runs.

Cause: a copy's word that a shard had never run was believed.

Fix: a copy says that every shard of its node's last run has run. So that shard waits for its data or an order, and then starts stopped.

Test: `going_back::a_shard_that_the_copies_know_nothing_of_does_not_start_anew` in `crates/tidegate/tests/turns`.

Runs: the case, its form with a new zone and its control passed, once each.

Cost: one order after such a restore.
