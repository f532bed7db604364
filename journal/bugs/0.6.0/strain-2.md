# strain-2: bulk that a rule frees late makes accepted control miss

Status: fixed

Found by an outside test under stress (a model), on real processes. A rule freed 1,800 bulk messages 2 s before their deadline. About 1,000 of 1,200 accepted control messages to another crane expired.

Cause: the plan took the bulk to run from its arrival. Once freed it had the earliest deadline and was not tested again, so it took time that others had reserved.

Fix: freed work [passes admission's test again](../../held-work.md), at its own priority. What does not fit runs only in time that nothing else needs, and its miss names the rule.

Tests: in `held_backlogs` in `crates/sim/tests/contract`. Without the fix, `bulk_that_a_rule_frees_late_takes_no_time_from_accepted_control` has 1,560 of 2,000 expire.

Runs: the case that found it, once each with one core for each node. Under 0.6.0, 976 of 1,200 control messages expired. Now none does.

Cost: in those runs 1,094 bulk messages were delivered, where 1,469 had been.

What this left was [waiters-4](waiters-4.md).
