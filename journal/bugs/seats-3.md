# seats-3: after a restore of copies that were made node by node, a shard waited, though the manual said that it runs

Status: fixed by `backup` and `restore`; a limit of copies from earlier releases

An independent test of procedures (a model) left it as a lead. `testing/bugs/procedures/fuzz.py 1 45` repeats it, and the simulator met it in 23 of 600 such restores.

Cause: a node was away for longer than `replace_after` while it was copied, and a spare stood in. The spare's copy was from before that, and so was another member's. The shard finds one member empty, and one out of date.

No protocol can go on by itself there, unless it is told of the restore. Disk for disk it is a shard whose stand-in was wiped and whose other member was rolled back, after those two alone had committed a stop. Nothing on a disk says that it was restored. Going on would forget that stop, where the manual promises a wait.

But a node now [knows a copy](../continuity.md), and two copies beside an empty directory are a restore, which stops the machines and needs no order. That one of them is out of date adds no loss that a restore does not have.

Fix: with two copies and one blank member, the shard goes on from the best log in its zone, as it would on the order.

Left: if two members were copied before they had their seats, the shard still waits for the order. About one seed in 1,000 has that, which showed once other fixes had moved the seeds. To count a former member's copy as the second would lose confirmed turns when volumes are moved and two are mounted late. A safe fix needs each blank member to know that its own directory is a copy, which the store says only of shards that are in it. That was not built. `pasts::so_they_do_if_two_members_were_copied_before_they_had_their_seats` is expected to fail.

Tests, in `crates/sim/tests/contract`: `pasts::copies_that_were_made_one_by_one_start_by_themselves_if_two_members_have_the_shard` waited in 57 of 1,000 seeds without the fix, and in none with it. `pasts::copies_that_were_made_one_by_one_keep_all_from_before_the_first` has copies that nothing shows to be such. Those may wait, and lose nothing.

Cost: none.

Since 0.8.0 the manual's backup is [one cut](../backups.md), which has one set of seats for each shard, and a restore fills exactly those. `a_restore_keeps_moved_seats_and_the_newer_layout_and_revives_no_key` in `crates/tidegate/tests/commands` restores moved seats with no order. The swarm in `crates/tidegate/tests/turns/backups.rs` takes its cuts while nodes fail, and allows no wait. Copies from earlier releases may still wait, and lose nothing by it, as [the manual says](../../docs/backups.md#copies-from-earlier-releases).
