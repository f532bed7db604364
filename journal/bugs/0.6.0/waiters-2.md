# waiters-2: freed bulk lost the deadline that control had lent it

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. The fix of [strain-1](strain-1.md) caused it. Accepted control missed behind its sender's bulk, after a hold of 0.1 s.

Cause: the bulk was tested again within bulk's share, though it had been promised control's.

Fix: each item notes the most urgent priority that has lent to it, and is tested at that.

Test: `held_backlogs::freed_bulk_keeps_the_deadline_that_control_has_lent_it` in `crates/sim/tests/contract`.

Cost: one byte for each item.

The test first sent its 20,000 messages at one instant. The simulator then stopped the leader for spinning, as it did for [streams-2](streams-2.md). That was not traced.

Runs: the case that found it showed before the fix and passed after it, once each. The simulated test was not run without the fix.
