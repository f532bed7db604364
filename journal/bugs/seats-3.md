# seats-3: after a restore of copies that were made node by node, a shard waited, though the manual said that it runs

Status: fixed

An independent test of procedures (a model) left it as a lead. `testing/bugs/procedures/fuzz.py 1 45` repeats it, and the simulator met it in 23 of 600 such restores.

Cause: a node was away for longer than `replace_after` while it was copied, and a spare stood in. The spare's copy was from before that, and so was another member's. The shard finds one member empty, and one out of date.

No protocol can go on by itself there, unless it is told of the restore. Disk for disk it is a shard whose stand-in was wiped and whose other member was rolled back, after those two alone had committed a stop. Nothing on a disk says that it was restored. Going on would forget that stop, where the manual promises a wait.

0.6.0 recognises copies, but [that is no order to accept a loss](../safe-starts.md#seats-3-again).

Fix: a serving cluster is backed up in [one cut](../backups.md), which has one set of seats for each shard. The manual no longer teaches copying node by node. Such copies still wait there, as it says, and `status` names `go-on-without`, which goes on from the best copy.

Tests: the swarm in `crates/tidegate/tests/turns/backups.rs` restores cuts that were taken while seats changed, and allows no wait. In `crates/sim/tests/contract`, `pasts::copies_that_were_made_one_by_one_keep_all_from_before_the_first` allows no other wait, and no loss.
