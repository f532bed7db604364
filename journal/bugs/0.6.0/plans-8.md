# plans-8: after a pause of all nodes, an actor's overdue timers can run out of order

Status: open

Found by an outside test of the latest fixes (a model), on real processes and on 0.6.0 too. A timer with a budget of 50 ms ran after a cheap one that was set for 200 ms later, in a fresh cluster's first round.

It was not traced, no fix was tried, and it has no test yet.
