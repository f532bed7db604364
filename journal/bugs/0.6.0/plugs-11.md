# plugs-11: one node that refused a good key, and a short fade, detached a gateway for good

Status: fixed

Found by a second outside test of clients and gateways (a model). One node had missed a rotation. The paths to the other two faded for 0.9 s, and `watch` ended within four such fades, in 4 of 4 runs.

Cause: one refusal and a second with no replica heard counted as a revoked key, although the others had gone on taking that key.

Fix: the gateway remembers a replica that has refused its key while another answered. That one's refusal no longer counts alone. A longer wait was weighed and left: it only takes a longer fade.

Test: `attaching::a_refusal_detaches_a_gateway_only_while_it_hears_no_replica` in `crates/sim/tests/contract`, which has two more cases.

Runs: The outside script showed the bug before the fix, and now passes on real processes, as does its control.

Cost: if that node is the only one left, its gateway goes safe after 10 s and is not detached.
