# ledgers-5: an actor heard `Unconfirmed` after the final report of the same send

Status: fixed

Found by an independent test of the core (a model). Its `outcome` had failed once on that report. Script: `testing/bugs/ledgers/unconfirmed-follows-final-report.py`.

Cause: a report that has failed lets the others pass, and was tried again after the final one.

Fix: it is dropped instead, if the final one has been logged. Keeping it in its queue was ruled out, since it would hold up all of its actor's reports for seconds.

Test: `overdue::a_report_that_is_tried_again_does_not_follow_the_final_one` in `crates/tidegate/tests/turns`.

Cost: a leader's index of the unconfirmed reports that it owes.
