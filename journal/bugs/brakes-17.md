# brakes-17: two gateways that started together were both detached

Status: fixed

Found by an independent test of the gateways (a model). It happened to 12 of 100 pairs, on an endpoint of two shards. See `testing/bugs/brakes/both-gateways-detached.py`.

Cause: each shard ordered them by itself, and a gateway that lost one shard left all.

Fix: the endpoint's first shard decides. A gateway that loses another shard within 2 s of a welcome goes safe, and asks that shard again after 100 ms, unless it has lost the first too.

Test: `attaching::of_two_gateways_that_start_together_on_several_shards_one_stays`.

Cost: while the first shard is down, two that start together can displace each other for 2 s.
