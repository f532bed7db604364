# cores-7: a rule's deadline ended a late stop timer, if the stop also opened an interlock

Status: fixed

Found by an independent test of the core (a model), after a pause of 300 ms. The crane drove. Script: `testing/bugs/cores/deadline-rule-ends-two-way-stop-timer.py`.

Cause: the manual spares any message that closes an interlock, but the code also asked that it open none. The fix of [swarm-2](swarm-2.md) narrowed that to interlocks that a safety message closes, which was not enough: a resume closes this one.

Fix: a safety timer that closes an interlock is spared, unless it is a trip's resume.

Test: `overdue::a_rules_deadline_ends_no_stop_timer_that_also_opens_an_interlock` in `crates/tidegate/tests/turns`.

Cost: with no trip to tell them apart, a resume timer that closes an interlock is spared too.
