# outages-1: after a blackout, an overdue report comes a little after its shard serves again

Status: open

The manual says that an actor's report comes as soon as its shard has a leader and a quorum again. The [check of records](../record-check-of-0.6.0.md) allows 50 ms from the shard's first confirmation to a client. In the three records that were read, the report came 75 to 95 ms after that. Each report was true, and nothing was lost.

| Seen after hosts rebooted | Cause |
|---|---|
| Most are `Refused(ClockTooUncertain)`, with a doubt of two days, which tells the user little. | Inferred: the sender's shard has lost the time, as in [drill-9](drill-9.md). It cannot tell that the deadline has passed, and waits for the target's refusal. |
| A few are `Delivered`, with an age that has the same doubt. | Probably the same |
| Some concern commands. | In one record, the first leader served for 10 ms and handed the shard home. The report ran there 90 ms later, with `held` at zero. That may be within the manual's exception, which the checker cannot tell. |

A simulated test of the first case passed. Reading an actor's state there takes about 50 ms of its own, so it could not see so small a delay, and was dropped.

Test, expected to fail: `testing/bugs/run.py outages-1`. Seeds 1 to 3 had 1, 3 and 2 late reports at 8bf33929.
