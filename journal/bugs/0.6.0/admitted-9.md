# admitted-9: the order that `status` prints runs a shard twice

Status: limit, since the operator has said what is not so

Found by an outside test of admitted bugs (a model). Both sides delivered, in 4 of 4 runs.

Cause: the order skips the roll call, and the shard had moved to nodes that were only cut off.

Why it is open: no packet tells nodes that are cut off from nodes that are destroyed, and none can fence them. Refusing the order would leave a zone that really lost them down for good. The ordered side starts stopped.

Test: `members::an_order_to_skip_the_startup_check_starts_no_second_copy` in `crates/sim/tests/contract` is expected to fail.

Cost: none.

Since 0.8.0 the meeting is no longer silent. A replica that gives way while it runs tells the other side for 30 s. That side reports `shard_ran_twice`, and treats it as a found loss: its machines are stopped and [held](../../restart-hold.md), since the lost side may have confirmed a stop. A side that was shut down before the two met looks like any old disk, and is not reported. Test: `members::when_two_running_copies_meet_the_one_that_goes_on_says_so_and_is_held_once`.
