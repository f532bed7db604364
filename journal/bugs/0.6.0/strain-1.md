# strain-1: bulk that waits for a rule makes an idle shard refuse all control

Status: open

Found by an outside test under stress (a model), on real processes. 3,000 bulk messages with 10 s waited at one crane. For their last 5 s every control message to the shard was refused as `overloaded`, also the one that would have met the rule. A hung handler does the same.

Cause, by reading: a message that cannot run keeps its booking. Once its deadline is nearer than the booked work is long, the plan is over-full. Dropping the booking would not mend [strain-2](strain-2.md). No fix was tried.

Test, expected to fail: `open::admission::bulk_that_waits_for_a_rule_leaves_an_idle_shard_open_to_control` in `crates/sim/tests/contract`. 21 of 56 are refused.
