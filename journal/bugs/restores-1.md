# restores-1: after a restore, a shard whose three nodes were retired started anew, and overwrote its backup

Status: fixed

Found by an independent test of the fixes to restores (a model). The fix of [operator-2](operator-2.md) caused it. A stop in the backup was lost, and the crane lifted. Script: `testing/bugs/restores/restore-starts-retired-zone-anew.py`.

Cause: a shard was taken for new if the first shard near it had run. That one can be of another zone, whose copies say nothing of this one's.

Fix: that part is undone: a shard whose three nodes are all retired waits. Where one of the three is left, its own disk says whether the shard has run. If that disk is lost too, while both other copies are on retired nodes, the old guard is still all there is.

Test: `founding::one_whose_three_nodes_are_all_retired_waits_since_every_copy_may_be_on_them` in `crates/sim/tests/contract`. It takes the place of the case of three in the test before it.

Cost: operator-2 is open again, for a shard whose three nodes are all retired.
