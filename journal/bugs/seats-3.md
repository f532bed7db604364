# seats-3: after a restore of copies that were made node by node, a shard waited, though the manual said that it runs

Status: open

An independent test of procedures (a model) left it as a lead. `testing/bugs/procedures/fuzz.py 1 45` repeats it, and the simulator met it in 23 of 600 such restores.

Cause: a node was away for longer than `replace_after` while it was copied, and a spare stood in. The spare's copy was from before that, and so was another member's. The shard finds one member empty, and one out of date.

No protocol can go on by itself there, unless it is told of the restore. Disk for disk it is a shard whose stand-in was wiped and whose other member was rolled back, after those two alone had committed a stop. Nothing on a disk says that it was restored. Going on would forget that stop, where the manual promises a wait.

0.6.0 recognises copies, but [that is no order to accept a loss](../safe-starts.md#seats-3-again). A restore by command would end the wait.

So the manual now says when such a restore waits, and how to avoid it. `status` names `go-on-without`, which goes on from the best copy, and the fuzzer now follows that advice.

Tests, in `crates/sim/tests/contract`: `pasts::copies_that_were_made_one_by_one_start_by_themselves` is expected to fail. `pasts::copies_that_were_made_one_by_one_keep_all_from_before_the_first` allows no other wait, and no loss.
