# outages-1: after hosts reboot, an overdue report comes 75 to 95 ms after its shard serves again

Status: open

Found by models during [the refused work](../../refused-work.md). The record check allows 50 ms. Each report was true, and nothing was lost.

Cause, inferred: the sender's shard has lost the time, as in [drill-9](../drill-9.md), and waits for the target's refusal. That lies in no new feature, so 0.6.0 is taken to have it. It was not run on 0.6.0.

In the simulator the report is in time if both zones serve together. It is late if the target's zone takes longer to start, which bears that cause out. So drill-9's argument holds here too. Its fix needs one answer from the target, and so does not help: until then the sender cannot tell this outage from one of 5 ms, after which a target that kept the time would still run the message. What is left to try is an outcome that says "unknown".

Test, expected to fail: `reports_after_outages::a_report_that_fell_due_in_a_full_outage_comes_as_soon_as_its_shard_serves` in `crates/tidegate/tests/turns`.
