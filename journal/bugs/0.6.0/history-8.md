# history-8: overdue timers run out of order

Status: fixed

Found by an outside test of records under faults (a model). A timer of 200 ms ran before one of 20 ms.

Cause: in `leader/owed/timers.rs`, a timer is due no sooner than it reaches the schedule.

Fix: when an overdue timer comes whose slack ended before that of one on the schedule, its actor's overdue timers go back to the calendar, and [leave it again in order](../../late-timers.md#their-order).

Test: `timers::order::after_a_long_turn_that_has_set_some_of_them` in `crates/tidegate/tests/turns`, with up to 1,500 timers.

Cost: each timer that is overdue as it is set looks through what its actor has on the schedule, at most once in a step.
