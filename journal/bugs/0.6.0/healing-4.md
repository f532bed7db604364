# healing-4: a crash as a shard heals erases its doubt

Status: fixed

Found by an outside test of restores (a model). It was a suspicion from reading.

Cause: the winner of an election ceased to be blank before it had logged the restore. A crash between the two left too few signs of loss.

Fix: the bid says that the shard is restored, and every voter counts as a copy until a commit.

Test: `a_crash_as_the_winner_heals_does_not_erase_the_doubt` in `testing/model/tests/elections.rs` cuts the power after each step.

Cost: one byte in a bid.
