# files-1: an `apply` that paused at its vote retired nodes that had their seats back

Status: fixed

Found by an outside test of the fixes for files and `apply` (a model), in 3 runs of 3. The command retired two of five nodes and exited 0. Their shards halted, and a stop was unconfirmed. 0.6.0 did not have it.

Cause: the fix for [applying-12](applying-12.md) let the drain lapse after 3 s, and the vote did not look at the seats again.

Fix: that fix is undone, so the drain is logged and cannot lapse.

It has no test of its own.

Cost: applying-12 is open again.
