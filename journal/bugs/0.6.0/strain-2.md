# strain-2: bulk that a rule frees late makes accepted control miss

Status: open

Found by an outside test under stress (a model), on real processes. A rule freed 1,800 bulk messages 2 s before their deadline. About 1,000 of 1,200 accepted control messages to another crane expired.

Cause, by reading: the plan took the bulk to run from its arrival. Once freed it has the earliest deadline and is not tested again, so it takes time that others had reserved. No fix was tried.

Test, expected to fail: `open::admission::bulk_that_a_rule_frees_late_takes_no_time_from_accepted_control` in `crates/sim/tests/contract`. 1,560 of 2,000 expire.
