# record-7: a timer ran twice, or an hour early, after a large turn or a group's turn set it again

Status: fixed

Found by an independent test with its own record and checker (a model). timers-3 is the same without a cancel. Scripts: `testing/bugs/record/timer_restarted_in_group.py`, `testing/bugs/timers/timer-set-again-in-large-batch.py`.

Cause: all of such a turn's changes are applied before any is routed, so the leader put the new timer on the schedule once for each.

Fix: a timer that is on the schedule is not put there again, by an event or by the calendar.

Test: `resetting::a_timer_that_a_large_turn_or_a_group_cancels_and_sets_again_runs_once` and the test after it, in `crates/tidegate/tests/turns`.

Cost: none.
