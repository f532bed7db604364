# gateways-4: "go safe" for a lost cluster came only once, though the machine had moved since

Status: fixed

Found by an outside test of the way from an actor to its machine (a model). A gateway's uplink failed, and it went safe after 11 s. Fresh commands moved it again. The downlink then failed too, and it was told nothing more, in 5 of 5 runs.

Cause: silence was an event and not a state: it told the machine to go safe as it crossed the limit, and barred nothing. It was also counted in rounds, so a pause put it off by the pause's length.

Fix: the gate keeps the shards that are out of touch, and bars moves while there is one, as it does while a trip is open. The 10 s run on the clock. After a pause the gateway first asks for up to 2 s. Going safe again every 10 s was weighed and left: the machine would move for most of the time.

Test: `lost_touch::a_gateway_goes_safe_and_moves_no_more_until_stops_can_reach_it_again`, `one_silent_shard_bars_the_moves_of_the_others` and `a_gateway_s_own_pause_does_not_start_its_ten_seconds_anew` in `crates/sim/tests/contract`, and `testing/bugs/turns/gateway-out-of-touch.py` in CI.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: an endpoint of several shards stands still while any of them is out of touch. After a long cut, commands wait up to a second for the next round.
