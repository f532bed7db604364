# timers-5: a resume timer from before its trip was declared undid a later stop

Status: fixed

Found by an independent test of timers and alarms (a model). It ran 18 s after the stop, and the machine moved. Script: `testing/bugs/timers/old-resume-timer-undoes-stop.py`.

Cause: a timer's wait was logged only if its kind was a resume already, and one without was taken as set when it was due.

Fix: every safety timer logs its wait. A resume whose wait is unknown, as one that 0.4.0 stored, loses to any stop.

Test: `timing::a_resume_that_was_set_before_its_trip_was_declared_loses_only_to_a_later_stop` in `crates/tidegate/tests/turns`.

Cost: a row for each safety timer.
