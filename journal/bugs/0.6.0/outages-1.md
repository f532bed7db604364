# outages-1: after hosts reboot, an overdue report comes 75 to 95 ms after its shard serves again

Status: open

Found by models during [the refused work](../../refused-work.md). The record check allows 50 ms. Each report was true, and nothing was lost.

Cause, inferred: the sender's shard has lost the time, as in [drill-9](../drill-9.md), and waits for the target's refusal. That lies in no new feature, so 0.6.0 is taken to have it. It was not run on 0.6.0.

No fix was tried. It has no test but that of drill-9. One in the simulator could not see so small a delay.
