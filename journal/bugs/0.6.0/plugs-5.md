# plugs-5: a stop's first command counted as its brake

Status: fixed

Found by a second outside test of clients and gateways (a model). A stop's handler sent a harmless command and then the brake, and the gateway's program took 300 ms over the first. All 10 stops of 50 ms were called braked, and braked after 302 ms.

Cause: that of [connectors-2](connectors-2.md).

Fix: the same. The trip comes before any command of its stop, and only the trip makes `braked`.

Test: `named_answers::a_stop_s_command_brings_its_trip_along` and `gateway_swarm` in `crates/sim/tests/contract`.

Runs: The outside script showed the bug before the fix, and now passes on real processes, as does its control.

Cost: none beyond that fix's.
