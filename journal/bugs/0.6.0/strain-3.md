# strain-3: each permit wakes every waiting message, and stops fail

Status: open

Found by an outside test under stress (a model), on real processes. 50,000 messages waited at one crane for a `once` permit, and ten came each second. 70 and 97 of 1,154 stops to other cranes failed, with over 40 takeovers in 15 s.

Cause: each change of a rule's cell wakes all its waiters in one step, and all but one go back. No fix was tried.

Test, expected to fail: `open::steps::a_permit_for_one_message_does_not_wake_all_that_wait` in `crates/sim/tests/contract`. One step looks at all 45,000.
