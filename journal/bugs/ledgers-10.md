# ledgers-10: after an outage, an older resume alarm undid a watchdog's stop

Status: fixed

Found by an independent test of the core (a model). With an interlock and no trip, 20 of 30 cranes drove. Script: `testing/bugs/ledgers/overdue-alarms-run-out-of-order.py`.

Cause: overdue alarms were raised in the order of a hash, and were all due from then. The fix of brakes-3 had compared only a trip's resume with the stops.

Fix: overdue alarms run in the order of their lapses. An alarm or a timer that would open one of its actor's interlocks is `Missed(Superseded)` if that was closed after it was due. That was too narrow and too wide at once: see [orders-1](orders-1.md) and [orders-3](orders-3.md).

Test: `overdue::an_alarm_that_opens_an_interlock_does_not_undo_a_closing_that_lapsed_later` and the test after it, in `crates/tidegate/tests/turns`.

Cost: where a stop's and then a resume's demand both lapse in one outage, the interlock stays closed, and the actor is told.
