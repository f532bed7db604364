# drill-9: after a loss of power, an actor's report is late by the outage

Status: open

Found by the project's own simulator. A zone loses power for 5 s, serves again, and is cut off from a message's target. At 27bd9fb the report that was due at 21.1 s came at 27.05 s. The likely cause is that the sender's lower clock does not count the outage.

That is the cause, and no fix covers it in general. `Unconfirmed` says that the message can no longer start. A shard that has lost the time and is cut off from the target cannot tell an outage of 5 s from one of 5 ms, and after the shorter one the message can still start at what would be the bound of the longer. So the report is either late or false, and it is late. In this run the target could have been asked for the time in the 3 s before the cut. That would narrow the case without closing it, and was not built.

Test, expected to fail: `reports_after_outages` in `crates/tidegate/tests/turns`.
