# limits-7: `backup` never finished during a rolling restart

Status: fixed

Found in 0.8.0 by an outside test (a model), in 3 of 3 runs. Twelve nodes held 144 MB, the operator's link carried 100 Mbit/s, and one node restarted every 2 s. A calm backup took 10.7 s. This one began again at least 15 times, and exited with 1 after 33 s.

**Cause.** Only a shard's leader kept its cut, in memory. A takeover before the cut, or a restart of that node after it, ended the try for all shards.

**Fix.** The cut is a place in the log: before the first entry of its era. Every replica that has the plan copies its state there, as leader or as follower. The client fetches any copy, and begins only that shard again if its node is lost. Shards with the fewest copies left go first. Having only the leader of the moment make the copy would have covered takeovers, but not this find's restarts.

**Cost.** Three replicas encode a shard's small state and keep its large bodies' changes, where one did. A backup begins 250 ms later while any replica is down. It still begins again if all three replicas of a shard restart before that is fetched.

**Tests.** `testing/bugs/run.py limits-7`, in which it now took one try, in one run each with SIGKILL and SIGTERM. In `contract/backups.rs`, `a_backup_needs_one_try_at_whatever_moment_a_leader_dies` and `a_shard_is_fetched_from_its_last_replica_if_the_other_two_restart_meanwhile`. The file's reader has `a_shard_that_was_begun_twice_is_read_once`.
