# carry-4: `release` exited 0 though it had skipped the shards that did not answer

Status: fixed

Found by an outside test of what upgrades and restores carry over (a model). After a restore one zone was silent for a moment. `release machines` said that all were free, and that zone's stayed held. So did 6 of 8 keys of a shared interlock.

Cause: the command took silence for "not in doubt".

Fix: it also orders, and waits for, every shard of which no leader has answered. For a rule that means its keepers, which any keeper that answers now names. Waiting for all shards would have made the command fail whenever it is used to stop waiting for one that is down. Nor does it say "not in doubt" while a shard is silent.

Test: `release_fails_while_a_shard_that_may_be_in_doubt_is_silent`, on real processes, which fails without the fix.

Runs: the finder's script and its control each passed once on real processes.

Cost: beside a shard that stays down, `release machines` frees the others at once, but takes its `--timeout` and exits 1.
