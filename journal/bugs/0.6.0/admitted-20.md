# admitted-20: one lost disk and one restart halt a shard

Status: fixed

Found by an outside test of admitted bugs (a model). A newcomer restarted while it caught up, in 4 of 4 runs. The order loses nothing.

Cause: a restarted newcomer looks like one that had served and lost its disk.

Fix: a learner writes on its disk that it has only learned. That lasts through one change of seats, until it has caught up. The store takes it off a disk that is damaged or a copy, and an empty one never has it. Such a newcomer does not count as a lost disk.

Test: `standstills::a_newcomer_that_restarts_beside_a_lost_disk_is_no_second_one_unless_it_is_empty` in `crates/sim/tests/contract`, at ten moments. It failed with the fix taken out.

Cost: a byte in a shard's meta, and one more write of it for each learner.
