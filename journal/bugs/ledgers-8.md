# ledgers-8: a safety timer's cancel of its own key lost to an earlier ordinary turn

Status: fixed

Found by an independent test of the core (a model). It is a variant of turns-6. Script: `testing/bugs/ledgers/earlier-turn-outlives-timers-own-cancel.py`.

Cause: a timer's own key was left out of what its turn had touched, so that an ordinary turn can end one that renews itself. That took in a cancel too.

Fix: only a renewal is left out.

Test: `resetting::a_safety_timer_that_cancels_its_own_key_holds_over_an_earlier_turn` in `crates/tidegate/tests/turns`.

Cost: none.
