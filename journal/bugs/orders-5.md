# orders-5: after a takeover, `Unconfirmed` still followed the final report

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). It is a variant of [ledgers-5](ledgers-5.md). Script: `testing/bugs/orders/unconfirmed-follows-final-after-takeover.py`.

Cause: only the leader knew that the report was outdated, and dropped it at its next try, seconds later.

Fix: it is dropped as soon as the final one is logged, or as it fails.

Test: `overdue::a_report_that_is_tried_again_does_not_follow_the_final_one` in `crates/tidegate/tests/turns`.

Cost: none.
