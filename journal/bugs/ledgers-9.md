# ledgers-9: a busy actor's timer was missed under a shared rule that was open

Status: fixed

Found by an independent test of the core (a model). It took no fault, only a turn of over 250 ms. Script: `testing/bugs/ledgers/busy-actors-timer-gets-no-pass.py`.

Cause: the 250 ms for a keeper's answer ran from when the timer was scheduled.

Fix: they run from when it asks, and again after each wait for its actor.

Test: `overdue::a_timer_whose_actor_is_busy_has_its_time_to_ask_an_owner` in `crates/tidegate/tests/turns`.

Cost: none.
