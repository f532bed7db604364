# timers-15: a command of `outcome` was withdrawn by an interlock that only the sending turn was under

Status: fixed

Found by an independent test of timers and alarms (a model). The send had been refused in the job that made it. Script: `testing/bugs/timers/report-command-guarded-by-sender.py`.

Cause: the report's turn shares the sending turn's changes, and all their commands were guarded.

Fix: only those before the report's turn are.

Test: `limits::a_reports_command_is_not_withdrawn_with_those_of_the_turn_that_sent` in `crates/tidegate/tests/turns`.

Cost: none.
