# orders-3: a `leave` timer was superseded by the `enter` that was due before it

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [ledgers-10](ledgers-10.md) caused it. It took no fault, only that both fell due during one turn. Script: `testing/bugs/orders/earlier-timer-supersedes-later-one.py`.

Cause: the opening's due time was compared with the end of the closing turn. So a stop also superseded a resume timer that it had itself set for at once.

Fix: it is compared with the closing's cause ([orders-1](orders-1.md)).

Test: `overdue::but_one_that_was_due_earlier_does_not_end_it` in `crates/tidegate/tests/turns`.

Cost: none.
