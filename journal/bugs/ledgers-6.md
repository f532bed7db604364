# ledgers-6: an outage ended a timer in the name of a shared interlock that had never been closed

Status: fixed

Found by an independent test of the core (a model). It was the cost that the fix of [rules-17](rules-17.md) had accepted. Script: `testing/bugs/ledgers/outage-ends-timer-under-open-shared-rule.py`.

Cause: openings were not logged, so a new keeper took every cell to have been opened at its predecessor's last entry.

Fix: a keeper logs the last opening in each of 4,096 bins of cells. A row for each cell was ruled out, since nothing says when it can be dropped.

Test: `overdue::an_outage_ends_no_timer_under_a_shared_interlock_that_was_never_closed` in `crates/tidegate/tests/turns`.

Cost: one more change for each opening of a shared cell, and a table of up to 4,096 rows. A timer is still missed, and reported, if another cell of its bin was opened between the end of its slack and a change of keeper.
