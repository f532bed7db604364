# history-4: a node that had lost its seat kept a cut-off gateway from going safe

Status: fixed

Found by an outside check of a record under faults (a model). A gateway and one node were cut off together, and a spare took that node's seat. A stop was delivered, and the gateway was told nothing in 25 s, in 5 of 5 runs.

Cause: a node answered a gateway's round however long it had heard no other, and any answer ended the silence.

Fix: the answer says whether its replica has been in a quorum for the last second, and only then counts. It names its question, so a delayed one proves nothing about now. A gateway that has had no such answer for 3 s also asks the leader, which answers after a commit. [The design](../../gateways-answers.md) has the options.

Test: `lost_touch::a_node_that_has_lost_its_seat_or_its_lead_keeps_no_gateway_from_going_safe` and `gateway_swarm` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: machines go safe after 10 s without a quorum, though a lone replica could still trip them.
