# orders-1: after an outage, an older timer undid a later revocation or stop

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [ledgers-10](ledgers-10.md) had left out permits, a resume that also closes another interlock, and payloads over 8 KiB. Script: `testing/bugs/orders/older-timer-undoes-later-stop.py`.

Cause: safety work runs before ordinary work, so overdue turns cannot be kept in order. The one guard looked only at interlocks, and could only end the turn.

Fix: a leader notes the latest cause of each closing or revocation: the due time of a timer or an alarm, or the start of a safety turn. A timer or an alarm that was due before that opens nothing. It is `Missed(Superseded)`, unless it also closes something or is too large to read beforehand; then it runs, and the rules leave out its opening. This is also the fix of orders-2 and orders-3.

Test: `overdue::an_overdue_opening_never_undoes_a_closing_that_was_due_later` in `crates/tidegate/tests/turns`.

Cost: one more look at the rules for each timer and alarm that they see. Shared rules and interlocks with `at_most` are not covered. Ending the turn caused [swarm-2](swarm-2.md) and [cores-6](cores-6.md), so only what may be a resume is now ended. [cores-1](cores-1.md) and [cores-2](cores-2.md) were holes in it.
