# cores-2: after a takeover, an older timer opened what a later one had closed

Status: fixed

Found by an independent test of the core (a model), with one planned restart. The fix of [orders-1](orders-1.md) had listed this as its cost. Script: `testing/bugs/cores/takeover-forgets-later-closing.py`.

Cause: only the leader knew the cause of each closing, unless the rule saw safety messages.

Fix: any interlock's cell keeps when its closing was sent or due, in a field that only those rules had used. A revocation leaves no cell, and keeping one for each key would grow without bound. So at first such a timer granted nothing, which was [keepers-5](keepers-5.md).

A logged table of closings was weighed. By cell it has no time at which it can be forgotten, and by bin it would leave a lane closed for another's closing.

Test: `overdue::a_new_leader_too_lets_no_timer_undo_a_closing_that_was_due_later` in `crates/tidegate/tests/turns`.

Cost: see [keepers-5](keepers-5.md).
