# quay-2: after a gateway's crash, its machine's other endpoint took moves for 12 s

Status: fixed

Found in 126486ea by an outside test (a model). One replica was down, and one of a machine's two gateways was killed and started again. The other endpoint was handed 12 of 12 moves over 11 s, in 3 of 3 runs. It came with the [lease](../../gateway-lease.md): 0.8.0's default stop came at once.

Cause: Only the successor's own gate knew of the wait.

Fix: The log's `may_owe` now lasts from the attachment until the gateway says that its default stop has come. The attachment brakes the actor's other endpoints, and the shard refuses their commands meanwhile.

Cost: one more call of the gateway and one entry for each crash.

Test: `growing::leases::no_other_endpoint_moves_while_a_crashed_gateways_successor_waits`.
