# twin-votes-1: two processes of one node each voted for another version 2 of the layout

Status: fixed

Found by reading, beside [admitted-1](admitted-1.md). `testing/bugs/turns/two-processes-vote-twice.py` then showed it on 0.8.0, in 2 of 2 runs, and its control passed. Two `apply` commands each said that their version 2 was in force, so one change had to be lost.

Cause: a new process became sure of its vote by hearing the others, but nothing took the vote from the process before it.

Fix: a process takes a [ticket](../../tickets.md#the-vote-on-the-layout) before it can be sure, and a bare majority must all know the same tickets.

Cost: each start of a node that cannot trust its disk makes every node save `layout.version` once more. A cluster of over ten voters takes no tickets, so where their number is odd a change always needs one vote over a bare majority.

Tests: `twin_voters` in `crates/sim/tests/contract`, and that script, which now passes in 2 of 2 runs.
