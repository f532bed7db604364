# record-3: each new leader reported a timer's failure again

Status: fixed

Found by an independent test with its own record and checker (a model). One restart gave three reports. Script: `testing/bugs/record/timer_told_twice.py`.

Cause: only the leader's memory knew that the actor had been told.

Fix: that is logged with the report, and goes when the timer does. The tries of `start` and of a report are still counted by each leader afresh, which can only give them more.

Test: `resetting::a_timers_failure_is_told_once_however_many_leaders_try_it` in `crates/tidegate/tests/turns`.

Cost: a table.
