# turns-13: a heartbeat that is delivered in time raises its watchdog, if its group's verdict comes after the limit

Status: fixed

Found by an independent test of turns (a model), and again as admitted-17. It takes no fault. Heartbeats ran at 0 and 375 ms under a limit of 500 ms, the second in a group with a slow member. The watchdog stopped the machine.

Cause: rules remember a member's turn only at its verdict, and the review of cells did not look at provisional turns.

An earlier note proved that no fix keeps everything. At the limit, a group that will count looks like one that will be undone, so either the first gets a needless alarm or the second a late one. It took the wait to be as long as any fault. It need not be: the heartbeat did reach its actor, so its sender was alive then.

Fix: an alarm that the provisional turn would prevent waits for the verdict, with the cell unchanged. It is raised at the first of these:

- The turn is undone.
- The group's report is overdue. So a fault delays no alarm beyond the deadline that the sender chose, and in that doubt the machine stops.
- The demand's limit has passed since that turn. So no machine runs for longer than the limit after a heartbeat that reached it.

The actor takes no ordinary turn from the limit until the verdict or the alarm, not even ahead of a wide group. A shared demand needs nothing, since its messages cannot be members.

| Option | Why not |
|---|---|
| Give the group the demand's limit as its deadline | Accepted groups would miss, and the alarm would still come. |
| Refuse heartbeats in groups | It makes the needless alarm certain, and breaks programs whose groups are quick. |
| Let the provisional turn meet the demand | Groups that always abort would feed a watchdog for ever. |

What failed on the way: the waiting cells were first listed in the leader's term. A node that was elected again had lost that list, and its table no longer had them as due, so the alarm could be lost. One of 1,000 fresh seeds of the rules' swarm showed it. The table now keeps the list.

Tests: `grouped_heartbeats` in `crates/tidegate/tests/turns`. Its first case was an expected failure before the fix.

Cost: if such a group is aborted after the limit, the alarm is late by that much, and by `within` at most. In the test it comes after 605 ms, where the limit is 500.
