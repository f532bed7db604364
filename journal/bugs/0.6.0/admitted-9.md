# admitted-9: the order that `status` prints runs a shard twice

Status: open

Found by an outside test of admitted bugs (a model). Both sides delivered, in 4 of 4 runs.

Cause: the order skips the roll call, and the shard had moved to nodes that were only cut off.

Why it is open: no packet tells nodes that are cut off from nodes that are destroyed, and none can fence them. Refusing the order would leave a zone that really lost them down for good. The ordered side starts stopped.

Test: `members::an_order_to_skip_the_roll_call_starts_no_second_copy` in `crates/sim/tests/contract` is expected to fail.

Cost: none.
