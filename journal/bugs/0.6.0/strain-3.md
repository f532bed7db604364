# strain-3: each permit wakes every waiting message, and stops fail

Status: fixed

Found by an outside test under stress (a model), on real processes. 50,000 messages waited at one crane for a `once` permit, and ten came each second. 70 and 97 of 1,154 stops to other cranes failed, with over 40 takeovers in 15 s.

Cause: each change of a rule's cell woke all its waiters in one step, and all but one went back.

Fix: where an actor has over 64 items, those that one verdict holds [stand in a line](../../held-work.md#waking), which shuts as soon as one is held again. Other waiters are woken 256 at a time.

Tests: in `held_backlogs` in `crates/sim/tests/contract`. Without the fix, one step of `a_permit_for_one_message_does_not_wake_all_that_wait` looks at all 45,000. Two others check that a line keeps the order of deadlines, and that time alone empties it.

Runs: the case that found it, once each with one core for each node. 0.6.0 missed 16 of 1,154 stops, with 19 takeovers. Now there is neither, and the slowest stop took 1.5 ms.

Cost: a line's alarm never waits for a tick. Of over 256 waiters of one cell that share no line, such as timers, a permit may not go to the one that is due first.
