# admitted-2: after a restore, a machine with no trip drives

Status: fixed

Found by an outside test of admitted bugs (a model). It showed in 4 of 4 runs, and as often after `--accept-loss`.

Cause: a restored shard acted only on trips.

Fix: it [holds](../../continuity.md#machines-with-no-trip) the other machines.

Test: `going_back::no_loss_of_disks_lets_a_stopped_machine_drive` in `crates/tidegate/tests/turns`. Also `going_back::a_machine_with_no_trip_is_held_after_a_restore_until_it_is_resumed_or_released` in `crates/tidegate/tests/turns`.

Runs: the restore, the accepted loss and the control passed, once each.

Cost: a resume or a release after each restore, and one look-up for each command and safety turn.
