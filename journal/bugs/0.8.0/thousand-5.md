# thousand-5: 1,000 nodes on 200 machines carry under three quarters of the peak

Status: open

An outside test found it in 0.8.0, where 157,000 of 400,000 messages a second were on time. [limits-2](limits-2.md) was thought to be its cause, and is fixed. But [on 200 machines](../../collapse-on-200-hosts.md) 3bb0684c carried no more than 7da2bb0e, and confirmed under 1% of its stops in time.

Two parts of it have been traced: [shards that did not recover](thousand-6.md), and [a false `lost_brake`](thousand-7.md). On one slow set of machines the fixes of the first raised the messages on time from 176,000 to 224,000 a second. Stops are still hardly ever confirmed in time. One earlier run also had five late reports, which were not traced.

To try: [what stands in the way](../../recovery-on-1000-nodes.md#what-stands-in-the-way), and the [datagrams within a zone](../../datagrams-by-kind.md).

No test shows it, since it has needed 200 machines.
