# streams-1: overdue timers run in the order in which they ring

Status: open

Found by an outside test of streams and timers (a model). Timers for 95 and 100 ms ran in the other order.

Cause: the calendar orders them by `rings`, and not by the ends of their slacks. See [history-8](history-8.md).

No fix has landed. It has no test yet.
