# streams-1: overdue timers run in the order in which they ring

Status: fixed

Found by an outside test of streams and timers (a model). Timers for 95 and 100 ms ran in the other order.

Cause: the calendar orders them by `rings`, and not by the ends of their slacks. See [history-8](history-8.md).

Fix: timers that have rung before they reach the schedule are first [sorted by the ends of their slacks](../../late-timers.md#their-order).

Test: `timers::order::after_a_pause` and `after_a_restart` in `crates/tidegate/tests/turns`.

Cost: after an outage, timers wait one step for each 2,048 that are overdue.
