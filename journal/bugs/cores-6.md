# cores-6: with no fault, a stop ended a periodic timer for good

Status: fixed

Found by an independent test of the core (a model). The timer renewed a permit that stops revoke, and about 1 stop in 13 ended it. The fix of [orders-1](orders-1.md) caused it. Script: `testing/bugs/cores/stop-ends-timer-within-its-slack.py`.

Cause: an ordinary timer waits up to a tick after it is due. A stop in that time was a later cause, and the whole turn was ended.

Fix: an ordinary timer or alarm is never ended for this. It runs, and the rules leave out its opening, so they end as they would have with everything on time. Judging by the end of the slack was weighed, but would have brought [orders-2](orders-2.md) back.

Test: `overdue::a_stop_does_not_end_a_timer_that_renews_a_permit` in `crates/tidegate/tests/turns`.

Cost: the actor is no longer told that its timer opened nothing, and its handler runs after the closing's.
