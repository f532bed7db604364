# gates-2: a new gateway was handed an alarm's move from before the latest stop

Status: fixed

Found by an independent test of the gateways (a model). The gateway of an endpoint of two shards was restarted in good order, and an alarm and then a stop fell in the gap. [brakes-12](brakes-12.md) had named the hole, and it was shown in the simulator in the same hour. Script: `testing/bugs/gates/alarm-follows-stop-on-new-gateway.py`.

Cause: only the gateway knows all shards' stops, and a new one knew none.

Fix: each shard's welcome says when its last safety command was made. A move that comes before the stop's shard has been heard is followed by that shard's "go safe", as if the stop had still been on its way.

Test: `origins::nor_one_that_came_before_its_gateway_attached` in `crates/tidegate/tests/turns`.

Cost: one time in the welcome of a shared endpoint.
