# files-1: an `apply` that paused at its vote retired nodes that had their seats back

Status: fixed

Found by an outside test of the fixes for files and `apply` (a model), in 3 runs of 3. The command retired two of five nodes and exited 0. Their shards halted, and a stop was unconfirmed. 0.6.0 did not have it.

Cause: the fix for [applying-12](applying-12.md) let the drain lapse after 3 s, and the vote did not look at the seats again.

Fix: that fix is undone, so the drain is logged, and cannot end while the vote can still pass.

Test: `the_drain_of_an_apply_that_falls_silent_ends_and_is_made_again_before_its_vote`, which came with the second fix for applying-12. It fails if the command does not drain again.

Cost: none.
