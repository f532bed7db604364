# history-8: overdue timers run out of order

Status: open

Found by an outside test of records under faults (a model). A timer of 200 ms ran before one of 20 ms.

Cause: in `leader/owed/timers.rs`, a timer is due no sooner than it reaches the schedule.

No fix has landed. It has no test yet.
