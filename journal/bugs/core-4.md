# core-4: on an idle cluster, timers with a deadline of about a tick were missed

Status: fixed

Found by an independent test of the core (a model). 30 of 200 were, with 10 ms; none with 9 ms. Script: `testing/bugs/core/idle-timers-are-missed.py`.

Cause: such a timer waited for a tick, which left nothing for its handler.

Fix: it is woken exactly unless its deadline, less its cost, leaves the time that a lazy message needs.

Test: `timing::on_an_idle_cluster_a_timer_keeps_a_deadline_of_about_a_tick` in `crates/tidegate/tests/turns`.

Cost: such timers share no wake-up.
