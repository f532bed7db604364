# tokens-1: a volume that is rolled back to a snapshot of a running node goes unnoticed

Status: limit, since it takes two bad disks

Found by an outside test of the fixes for restores (a model). **A stop from after the snapshot is lost, and its machine drives,** unless the directory is marked by hand. It is the rest of admitted-1.

Cause: a token is drawn only at a start, so every snapshot from the latest run matches it.

Fix: a node [renews its token](../../continuity.md#tokens-while-a-node-runs) each second, within 0.1 s of a safety entry, and when it stops.

Right after each frame with a safety entry, a thread also notes that frame outside, without a sync. A directory that lacks it is a copy. That covers a kill, unless it comes before that thread has woken.

Left: a snapshot from the last second before a power cut still matches. A stop is lost so only if it came after that snapshot, and within about 0.1 s of the cut. After a kill, so does one that lacks only ordinary turns, though one of those may have closed an interlock. An outside test (a model) showed that in 3 of 3 runs, so the manual asks for the mark after any crash. The disks are then those of a power cut just before the stop, as in [rollbacks-1](rollbacks-1.md), whose test, `whole_machines_that_are_rolled_back_with_no_witness_stay_stopped`, stands for both.

Tests: `a_volume_that_went_back_within_one_run_is_in_doubt`, which failed before, and the three after it in `crates/store/tests/continuity.rs`.

Cost: two syncs of one sector each second, and up to twenty while stops come. One more thread, which wakes and writes 16 bytes for each frame with a safety entry. No entry waits for either.

Since 0.8.0 the machines are then [held](../../restart-hold.md) until an order, as after any restart, and that test passes. The turns are still lost. One such volume loses nothing.
