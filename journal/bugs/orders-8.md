# orders-8: a renewal still ended a busy actor's timer

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [ledgers-4](ledgers-4.md) caused it, for a permit with `at_least` and for a recurring window. Script: `testing/bugs/orders/renewal-still-ends-busy-actors-timer.py`.

Cause: the present cell was asked about the end of the slack, though what stood then had been replaced.

Fix: it is asked only if that time fell in an outage, when no turn could replace anything.

Test: `overdue::a_permit_that_ripens_anew_does_not_end_a_timer_that_waits_for_its_actor` in `crates/tidegate/tests/turns`.

Cost: with no outage, a timer that waited for its actor runs if such a rule is open when its turn comes, whatever that was at the end of its slack.
