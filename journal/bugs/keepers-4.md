# keepers-4: after two blackouts, a timer that had waited undid a later closing

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. A timer's handler kept failing, a later timer closed its interlock, and after two blackouts the first one opened it.

Cause: a timer is due on the lower clock, and closings are dated on the upper one. A new leader converts by the gap between them at the last entry, which an earlier takeover may have widened since the timer fell due. So it seemed younger than the closing.

Fix: when a timer that rules watch first has to wait, or fails, its due time on the upper clock is logged. Any other is also converted by the last entry before the latest blackout. So one can still seem younger only if no leader looks at it between two blackouts ([rests-2](rests-2.md)).

A first test, with a timer that was held for 25 s and one restart, passed without the fix: drift alone is undone exactly enough.

Tests: `overdue::full_outages::a_timer_that_waits_through_full_outages_stays_older_than_a_later_closing` and `overdue::full_outages::a_timer_that_no_leader_has_looked_at_stays_older_than_a_stop_through_a_full_outage_and_a_takeover`, in `crates/tidegate/tests/turns`.

Cost: one small change in the log for each such timer.
