# gateways-2: a gateway that lost only safety traffic drove on, and was never braked

Status: fixed

Found by an outside test of the way from an actor to its machine (a model). The network dropped DSCP 46, or the nodes' safety port. A stop was delivered, and in 15 s the gateway was told nothing, in 5 of 5 runs.

Cause: any word ended a gateway's silence, and the answer to its round came on the prompt lane. So nothing tested the lane that stops take, and stops tried no other.

Fix: that answer takes the safety lane, and nothing else ends the silence (`client/touch.rs`). Every fourth copy of a trip or a safety command, and each slow one, also goes on the prompt lane, in an envelope of its own. `status` calls such a gateway deaf. [The design](../../gateways-answers.md) has the options.

Test: `lost_touch::a_stop_brakes_in_time_though_the_safety_lane_to_its_gateway_is_lost` and `a_gateway_goes_safe_and_moves_no_more_until_stops_can_reach_it_again` in `crates/sim/tests/contract`, and `testing/bugs/turns/gateway-out-of-touch.py` in CI.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: a gateway sends each replica one more empty datagram a second, to keep the prompt lane open. Behind such a filter a machine stands still after 10 s.
