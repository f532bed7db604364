# drill-9: after a loss of power, an actor's report is late by the outage

Status: open

Found by the project's own simulator. A zone loses power for 5 s, serves again, and is cut off from a message's target. At 27bd9fb the report that was due at 21.1 s came at 27.05 s. The likely cause is that the sender's lower clock does not count the outage.

That is the cause, and no fix covers it in general. `Unconfirmed` says that the message can no longer start. A shard that has lost the time and is cut off from the target cannot tell an outage of 5 s from one of 5 ms, and after the shorter one the message can still start at what would be the bound of the longer. So the report is either late or false, and it is late. In this run the target could have been asked for the time in the 3 s before the cut. That would narrow the case without closing it, and was not built.

That claim was doubted later, and looked at again:

| Proposal | Verdict |
|---|---|
| Trust a battery clock | Unsound by default. One that runs fast would say `Unconfirmed` of a message that can still start, and wall clocks may do anything. |
| Report "unknown, may still run" at the restart | True, but a sixth outcome for every actor to handle, at every blackout, though nearly all of those sends are then delivered. |
| Move the shard's lower clock on, once the outage is known | Unsound: every timer that was set since the restart would ring early by as much. |
| Ask one target for the least age of one waiting message, and date all older sends by that | Sound, and it would end this run's case. It leaves a shard that has heard from no target since the blackout. |

The last is still not built. It needs a question and an answer on the wire, about 80 lines, and proof that both mean the same message after a restore has reused its number, or a late report becomes a false one. It helps only where a blackout of the whole zone and then a partition fall within one deadline. The report is late, but true, and nothing is lost.

Test, expected to fail: `reports_after_outages::a_report_keeps_its_bound_after_a_loss_of_power` in `crates/tidegate/tests/turns`.
