# drill-9: after a loss of power, an actor's report is late by the outage

Status: fixed

Found by the project's own simulator. A zone loses power for 5 s, serves again, and is cut off from a message's target. At 27bd9fb the report that was due at 21.1 s came at 27.05 s. The likely cause is that the sender's lower clock does not count the outage.

That is the cause, and no fix covers a shard that has heard nothing since. `Unconfirmed` says that the message can no longer start. A shard that has lost the time and is cut off from the target cannot tell an outage of 5 s from one of 5 ms, and after the shorter one the message can still start at what would be the bound of the longer. So the report is either late or false, and it is late. In this run the target could have been asked for the time in the 3 s before the cut. That would narrow the case without closing it.

That claim was doubted later, and looked at again:

| Proposal | Verdict |
|---|---|
| Trust a battery clock | Unsound by default. One that runs fast would say `Unconfirmed` of a message that can still start, and wall clocks may do anything. |
| Report "unknown, may still run" at the restart | True, but a sixth outcome for every actor to handle, at every blackout, though nearly all of those sends are then delivered. |
| Move the shard's lower clock on, once the outage is known | Unsound: every timer that was set since the restart would ring early by as much. |
| Ask one target for the least age of one waiting message, and date all older sends by that | Sound, and it would end this run's case. It leaves a shard that has heard from no target since the blackout. |

The last is now built, with no question. A receipt for a message that has waited for over 200 ms says when it was sent at the latest. A new leader sends all its open messages again, so it gets one. If it has lost the time since, and the receipt has the message's own epoch, it takes that message and the stream's earlier ones to be older by the difference. Nothing is logged, so a later leader asks again.

It costs those receipts about 12 bytes. A leader that has not heard the target since the outage is [outages-1](0.6.0/outages-1.md).

Test: `reports_after_outages::a_report_keeps_its_bound_after_a_loss_of_power` in `crates/tidegate/tests/turns`. Its first form could never have passed: it cut the link one way, so the sender heard of the delivery, and a success is not reported. It now cuts both ways, demands the report within the bound, and forbids it before the deadline.
