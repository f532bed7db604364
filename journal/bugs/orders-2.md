# orders-2: an overdue `leave` timer was passed by an `enter` that fell due later

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The `enter` was an alarm, or a timer with less slack, and the interlock stayed open. Script: `testing/bugs/orders/overdue-timer-is-passed.py`.

Cause: the fixes of ledgers-1 and ledgers-10 ordered timers among themselves, by the end of their slack, and alarms among themselves.

Fix: that of [orders-1](orders-1.md): the `leave` is superseded. Putting overdue timers first, as alarms are, was ruled out, since a flood of them would make accepted messages miss.

Test: the last case of `overdue::an_overdue_opening_never_undoes_a_closing_that_was_due_later` in `crates/tidegate/tests/turns`.

Cost: the `leave` was reported and not run. Since [cores-6](cores-6.md) it runs, and opens nothing.
