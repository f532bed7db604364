# brakes-17: two gateways that started together were both detached

Status: fixed

Found by an independent test of the gateways (a model). It happened to 12 of 100 pairs, on an endpoint of two shards. See `testing/bugs/brakes/both-gateways-detached.py`.

Cause: each shard ordered them by itself, and a gateway that lost one shard left all.

Fix: the endpoint's first shard decides. A gateway that loses another shard within 2 s of a welcome goes safe, and asks that shard again after 100 ms, unless it has lost the first too.

That alone left 2 of 100 pairs with no gateway. Word of a rival could overtake a gateway's own welcome, in one shard too. It then displaced the rival, took the old welcome, and was told that this was over. Now it takes no welcome older than the epoch that it is replacing, and heeds only answers to its present request.

Test: `attaching::of_two_gateways_that_start_together_*`.

Cost: while the first shard is down, two that start together can displace each other for 2 s.
