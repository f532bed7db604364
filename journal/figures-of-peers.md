# Plain messages of 0.3.0, beside other systems

[`bench/peers`](../bench/peers/README.md) offers the work of `plain` to Valkey or NATS JetStream: 64-byte messages to three servers, each due within 20 ms. The peers' rows are from another harness, with evenly spaced arrivals and pinned cores, which is not part of this repository. Each rate held 99.9% on time.

| system | a second | per core | copies | synced | duplicates removed |
|---|---|---|---|---|---|
| Tidegate 0.3.0 | 500,000 | 266,000 | 2 of 3 | yes, to a tmpfs | yes |
| Valkey 9.1 streams, `WAIT 1` | 125,000 | 50,500 | 2 of 3 before the sender's answer; may be handled sooner | no | no |
| JetStream 2.15 in memory | 50,000 | 5,400 | 2 of 3 | no | for 30 s |
| JetStream 2.15, synced | 5,000 | 900 | 2 of 3 | yes | for 30 s |
| Erlang/OTP 25 distribution | 200,000 | 306,000 | 1 | no | no |
| Zenoh 1.10 | 2,000,000 | 1,425,000 | 1 | no | no |

Zenoh and Erlang keep no copy, and carry more per core than Tidegate does. So does Aeron Cluster, which replicates but promises no deadline: beside 0.3.0 it carried 2.5 times as many per core, and 6 times the rate.
