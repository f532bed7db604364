# ledgers-3: a renewed permit ended a timer, with a false reason

Status: fixed

Found by an independent test of the core (a model). With no fault, a timer that waited behind its actor's long turn was missed for want of a permit, though it had one throughout. Script: `testing/bugs/ledgers/renewed-permit-ends-timer.py`.

Cause: a cell whose permits were all newer than the timer's slack was taken to have been closed then. But a new permit drops the one that it renews.

Fix: a leader notes when each cell goes from closed to open, as a keeper already did. The old guess remains only for a slack that ended before the last inherited entry.

Test: `overdue::a_permit_that_is_renewed_does_not_end_a_timer_that_waits_for_its_actor` in `crates/tidegate/tests/turns`.

Cost: one more look at a cell for each turn that may open it.
