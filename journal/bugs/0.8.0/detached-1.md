# detached-1: a gateway with no attachment keeps in touch with every node

Status: fixed

Found by reading, after a drill on 1,000 nodes. There ten gateway processes sent a quarter of all gateways' datagrams, up to 1,300 a second for each gateway.

Cause (read, not shown): a client that has no attachment, and whose key may send nowhere, was taken for one that watches. Such a client keeps in touch with all nodes. So did a gateway that had lost its attachment. At 1,000 nodes that comes to 700 to 1,300 datagrams a second, by the sampling periods.

That this was the drill's cause is inferred from the rate, and not shown. The first guess was a missing back-off. In eleven simulated faults with slow or silent nodes, no gateway sent over 146 datagrams a second, and most of those answered a node's repeat.

Fix: a gateway keeps to the nodes of its last attachments.

Cost: none known.

Test: `gateway_calls::a_gateway_that_has_been_replaced_calls_no_further_nodes`. **It also passes with the fix taken out**, and the reason is unknown. So either the test misses the case, or the reading is wrong.
