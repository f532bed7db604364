# orders-3: a `leave` timer was superseded by the `enter` that was due before it

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [ledgers-10](ledgers-10.md) caused it. It took no fault, only that both fell due during one turn. Script: `testing/bugs/orders/earlier-timer-supersedes-later-one.py`.

Cause: the opening's due time was compared with the end of the closing turn. So a stop also superseded a resume timer that it had itself set for at once.

Fix: it is compared with the closing's cause ([orders-1](orders-1.md)).

[The rule of restarts](../restart-after-stop.md) has since replaced this fix: a timer is as old as the turn that set it.

Tests: `decided::a_pause_that_is_planned_in_one_turn_does_not_end_by_itself` and `decided::one_whose_own_turn_sets_the_timer_does` in `crates/tidegate/tests/turns`.

Cost: none.
