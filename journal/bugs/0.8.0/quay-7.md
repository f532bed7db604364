# quay-7: a successor did not wait for a retired node, which called a stop braked while the machine drove

Status: fixed

Found in 126486ea by an outside test (a model). A node, the gateway and a button were cut off together. The operator retired that node and started a standby within 3 s. The standby moved after a stop that was called braked, in 3 of 3 runs.

Cause: `Net::relays` left out every retired node, even one that had been a replica a moment ago. New members used the same list.

Fix: For 12 s after a change of seats, the zone's retired nodes count too.

Cost: a gateway that crashes within those 12 s waits 12 s if its zone has a retired node that is off.

Test: `growing::leases::a_successor_waits_for_a_node_that_has_only_just_retired`.
