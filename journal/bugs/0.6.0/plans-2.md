# plans-2: one start on the bare mount point hid a rollback

Status: fixed

Found by an outside test of the fixes for disks (a model). A node was killed just after a stop, its volume was rolled back, and it started once before that was mounted. The stopped machine drove, in 4 of 4 runs.

Cause: the fix of [closing-1](closing-1.md) took the volume for whole, and the bare start had cleared the note of the last stop.

Fix: that note outlasts such a start, and is checked. [tokens-1](tokens-1.md) and closing-1 have the tests, in `crates/store/tests/continuity.rs`. The finder's script passes.

Cost: none.
