# rules-14: in a changing set, `not_before` ignored a timer's wait

Status: fixed

Found by an independent test of the rules (a model). A timer of 1 s was missed under `not_before = "300ms"`. Script: `testing/bugs/rules/timer-not-before-in-changing-set.py`.

Cause: the gate applies the terms of changing sets itself, and counted from when the timer was due.

Fix: the wait reaches the gate as a negative release, and rules count from before it.

Test: `timing::not_before_counts_a_timers_wait_in_a_dynamic_set_too` in `crates/tidegate/tests/turns`.

Cost: none.
