# ledgers-2: a gathered timer counted as sent when its group formed

Status: fixed

Found by an independent test of the core (a model). With no fault, a lift ran 2.1 s after its confirmation was sent, under `sent_within = "300ms"`. Script: `testing/bugs/ledgers/gathered-timer-renews-its-permit.py`.

Cause: the message that stands in for a gathered timer was dated back only for `not_before`.

Fix: it keeps the timer's own time of sending on the clock that judges freshness.

Test: `overdue::a_gathered_timer_is_as_old_a_permit_as_it_fell_due` in `crates/tidegate/tests/turns`.

Cost: none.
