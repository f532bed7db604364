# thousand-5: 1,000 nodes on 200 machines collapse, and some shards do not recover

Status: open

An outside test found it in 0.8.0, where 157,000 of 400,000 messages a second were on time. [limits-2](limits-2.md) was thought to be its cause, and is fixed. But [on 200 machines](../../collapse-on-200-hosts.md) 3bb0684c carried no more than 7da2bb0e, and confirmed under 1% of its stops in time.

When the first of those drills gave up, one host's nodes knew no leader of some shards, and one replica was still recovering. 96 actors gave no final answer, which the checker calls `lost_state`. 7da2bb0e had 708 such actors. Nothing shows that data was lost, and nothing has shown that it was not.

The second run of 3bb0684c recovered, but had five late reports and six `lost_brake` verdicts. A replay's turn counted, and its gateways were told 144 ms later. The other runs could not check that.

Not traced. To try: keep the logs of the hosts that do not recover, and wait for them for minutes. Then cut the [datagrams within a zone](../../datagrams-by-kind.md).

No test shows it, since it has needed 200 machines.
