# upkeep-5: a restore brings back a permit that was revoked or used up

Status: fixed

Found by an outside test of upkeep (a model). A lift ran on a revoked lock, in 4 of 4 runs.

Cause: a restored shard kept its permits.

Fix: it drops them all.

Test: `going_back::a_restore_brings_back_no_permit` in `crates/tidegate/tests/turns`.

Runs: the case passed with a local rule and with a shared one, once each.

Cost: permits must be granted again.
