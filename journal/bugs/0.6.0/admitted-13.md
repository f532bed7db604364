# admitted-13: copies by 0.5.0 put two machines in a lane for one

Status: fixed

Found by an outside test of admitted bugs (a model). It showed in 4 of 4 runs.

Cause: two missing sums agreed. So do two that have lost the same turn.

Fix: a restored keeper doubts all its shared rules, whatever the sums say.

Test: `restores::a_restore_closes_an_interlock_though_both_sides_have_lost_the_same_turn` in `crates/sim/tests/synchronizers`.

Runs: the case passed, once.

Cost: each shared interlock needs `release` after a restore.
