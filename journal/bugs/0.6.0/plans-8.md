# plans-8: after a pause of all nodes, an actor's overdue timers ran out of order

Status: fixed

Found by an outside test of the latest fixes (a model), on real processes and on 0.6.0 too. A timer with a budget of 50 ms ran after a cheap one that was set for 200 ms later, in a fresh cluster's first round.

Cause: only the order of their bookings kept timers in order. A dear timer is booked where it fits, and that can be behind a later one. The simulator shows the swap as soon as some timers are dear. The run on real processes was not traced.

Fix: the schedule keeps each actor's ordinary timers by the ends of their slacks. An overdue one does not start while the one before it waits. This replaces the fix of [plans-3](plans-3.md). A timer that a rule holds, also for a keeper's answer, or that has failed, holds up no other, as before.

To keep the order behind a keeper's answer too was rejected: a silent keeper would delay all of the actor's timers by 250 ms for each that asks.

Test: `timers::order` in `crates/tidegate/tests/turns`, which now draws dear timers too. `after_a_pause` fails without the fix.

Cost: an overdue cheap timer waits for its actor's earlier dear one, also while that waits for a worker.
