# fleet-8: a machine was called braked while its new endpoint drove

Status: fixed

Found by an outside test, in 4 of 4 runs. One node, the button and the old gateway were cut off together, and `apply` gave the machine a second endpoint.

Cause: the lone node waited only for the trips of its old layout. A new endpoint raised no fence, and nothing waited.

Fix: it raises the reach, and so the fence. A node whose layout is short of a fence calls nothing braked. The endpoint's first gateway waits as a [successor](../../gateway-lease.md) does.

Cost: that gateway attaches 1.5 s after the change at the earliest. If a relay is silent for over a second, the machine gets a default stop.

Test: `growing::leases::a_new_endpoint_moves_only_once_no_node_can_call_its_machine_braked_without_it`.
