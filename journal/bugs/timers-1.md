# timers-1: a safety timer fired a tenth of its delay late

Status: fixed

Found by an independent test of timers and alarms (a model). A timer of 20 s ran 2 s late on an idle cluster. Script: `testing/bugs/timers/safety-timer-fires-late.py`.

Cause: the calendar added the slack for every timer. The schedule left it out for a safety timer, but got the timer too late.

Fix: one function says when a timer rings, and knows its part. Two leads went with it. `unanswered` had the default slack too, and now has none. A node's sleep is timed on a clock that a time daemon can slow, so a long one now ends an eighth early; that was read in the code, and not seen on a host.

Test: `timing::a_safety_timer_does_not_use_its_slack` and `timing::unanswered_runs_at_the_deadline` in `crates/tidegate/tests/turns`. `a_long_wait_ends_in_time_on_a_clock_that_is_slewed` in `crates/node`.

Cost: questions that go unanswered share no wake-up, and an idle node wakes once or twice more for a long sleep.
