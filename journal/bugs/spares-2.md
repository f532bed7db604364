# spares-2: on ext4 that root has filled, stops end for good though every state is small

Status: fixed

Found by an independent test of the fixes to full disks (a model), which read the cause from the code and from the files that were left. With all three disks full, stops were unconfirmed from about the 21,000th on, or the 3,200th if each rewrote a latch of 4 KB. The fix of [reports-1](reports-1.md) had seen this, and wrongly blamed a state of over 1 MiB: the snapshots held 17 to 295 KiB. Full tmpfs took 120,000 stops.

Cause: a snapshot must leave enough whole spares for the log that is not filed yet, and that need grows. So the snapshot that would clear it gets none, and waits for space without looking for a spare again. It holds the pool's only thread for small saves, so no checkpoint frees a segment either.

Fix: that of [spares-1](spares-1.md), which also has the cost. A snapshot has space that the log cannot take. One that only shortens the log never waits for room, an install waits on a thread of its own, and a checkpoint that waits looks for a spare again.

Tests: `tests::credit` in `crates/store`, and `testing/bugs/spares/small-state-stalls-on-full-ext4.py`.

This fix caused [credits-1](credits-1.md).
