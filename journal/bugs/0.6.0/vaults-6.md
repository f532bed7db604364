# vaults-6: after an accepted loss, a lane for one admits a second machine

Status: fixed

Found by an outside test of restores and accepted losses (a model), in 3 of 3 runs. A zone was cut off between a machine's entry and the return of its pass, and then lost its disks.

Cause: the claimant had lost the turn, and the keeper had never heard of it, so their sums agreed. The pass then went back as unused.

Fix: a shard that has gone back [tells every other shard](../../continuity.md#telling-the-other-shards). A keeper then doubts each rule of which that shard has a pass. Until the keeper has committed that and answered, the shard returns no pass of an earlier term.

Spoiling the claimant's sums would have needed no new word. But sums are compared only once the pass is back, and a machine that was waiting would have entered by then.

Test: `restores::a_lane_stays_closed_if_its_holder_loses_its_disks_before_the_pass_is_back` in `crates/sim/tests/synchronizers`. It cuts at ten moments, with copies and with empty disks, while a second machine waits. Both entered without the fix.

Cost: such an interlock needs a release even if the pass was never used.
