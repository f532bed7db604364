# gates-10: a gateway that had long been replaced displaced its successor, and both ended

Status: fixed

Found by an independent test of the gateways (a model). It had attached while the second of its endpoint's two shards was down, and was replaced during a fade. It showed in 3 of 8 tries. Script: `testing/bugs/gates/replaced-gateway-unseats-successor.py`.

Cause: since gateways attach while a shard is out of reach, a request to that shard can be of any age. It displaced whoever was there.

Fix: a gateway that is attached elsewhere displaces a living one only if it has heard in the last 1.5 s that it still counts. Letting the successor contest for ever was ruled out, since two that both cannot reach the first shard would take turns without end.

Test: `attaching::a_gateway_that_was_replaced_long_ago_does_not_displace_its_successor_at_another_shard` in `crates/sim/tests/contract`.

Cost: one flag on the wire.
