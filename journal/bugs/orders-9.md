# orders-9: a timer that a shared separation had held past its slack ran seconds later

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). It is a variant of [ledgers-4](ledgers-4.md). Script: `testing/bugs/orders/shared-separation-lets-stale-timer-run.py`.

Cause: only a local separation's end was noted as an opening.

Fix: a keeper notes and logs it too. A shared recurring window is not covered.

Test: `overdue::a_shared_rule_that_time_alone_opens_in_a_timers_outage_has_held_it` in `crates/tidegate/tests/turns`.

Cost: one more change in the log when a shared separation ends.
