# fleet-16: adding a zone failed and advised `found`, if a new node answered `apply` first

Status: fixed

Found in 0.8.0 by an outside test (a model), in 4 of 4 runs. `apply` waited for its whole time-out, and then said that a serving cluster had no layout.

**Cause.** `apply` took the new node's own file for the running layout, and the old nodes refused that. `layout`, `backup` and `key revoke` did the same.

**Fix.** A command takes what a node with an agreed version runs, and another node's files only if no such node answers. Among nodes that have not agreed, that costs it five seconds.

**Tests.** `testing/bugs/run.py fleet-16`.
