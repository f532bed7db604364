# records-2: after a takeover, a resume timer was superseded by a stop timer that was due before it

Status: fixed

Found by an independent check of records (a model), with one kill of a leader while both timers were late. The machine stayed stopped, and the reason was false. An ordinary timer opened nothing in the same way. Script: `testing/bugs/records/takeover-lets-earlier-stop-end-resume-timer.py`.

Cause: [orders-3](orders-3.md) again. Only a leader knew each closing's cause. For a timer that was due before its term it went by the cell, which has the end of the closing turn.

Fix: the table of [keepers-5](keepers-5.md) takes the cause of every closing of a rule on one actor. A timer is older only if both the cell and that table allow it. Where the table cannot know, the cell decides as before, which errs on the safe side ([rests-3](rests-3.md)).

[The rule of restarts](../restart-after-stop.md) has since replaced this fix: a timer is as old as the turn that set it.

Tests: `decided::a_pause_that_is_planned_in_one_turn_does_not_end_by_itself` and `decided::one_whose_own_turn_sets_the_timer_does` in `crates/tidegate/tests/turns`.

Cost: a fingerprint and a time in the log for each closing, a stop's too. They share the table's 16,384 places with revocations.
