# records-2: after a takeover, a resume timer was superseded by a stop timer that was due before it

Status: fixed

Found by an independent check of records (a model), with one kill of a leader while both timers were late. The machine stayed stopped, and the reason was false. An ordinary timer opened nothing in the same way. Script: `testing/bugs/records/takeover-lets-earlier-stop-end-resume-timer.py`.

Cause: [orders-3](orders-3.md) again. Only a leader knew each closing's cause. For a timer that was due before its term it went by the cell, which has the end of the closing turn.

Fix: the table of [keepers-5](keepers-5.md) takes the cause of every closing of a rule on one actor. A timer is older only if both the cell and that table allow it. Where the table cannot know, the cell decides as before, which errs on the safe side ([rests-3](rests-3.md)).

Test: `overdue::a_closing_that_ran_late_counts_from_when_it_was_due_under_a_new_leader_too` in `crates/tidegate/tests/turns`.

Cost: a fingerprint and a time in the log for each closing, a stop's too. They share the table's 16,384 places with revocations.
