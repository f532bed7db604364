# admitted-8: a shard starts anew over a backup that has its stop

Status: fixed

Found by an outside test of admitted bugs (a model). Two copies were on retired nodes and the third was lost, in 4 of 4 runs.

Cause: other nodes' copies said that the shard had never run.

Fix: that of [healing-2](healing-2.md).

Test: `going_back::a_shard_that_the_copies_know_nothing_of_does_not_start_anew` in `crates/tidegate/tests/turns`.

Runs: in the case and in its control the shard waited and named the retired nodes, once each.

Cost: none beyond that fix.
