# relays-1: a takeover in a large cluster fills a narrow link, and the terminal's stop is confirmed late

Status: partly fixed

Found in the simulator: `terminal-stop` under its whole load, seed 90102. A stop came 24 ms after a relay had died, and braked one zone's last machine after 25 ms. 49 machines had it refused.

Cause: the zone's second relay had just taken over the first's shards. It began 123 handshakes in that tick, with the nodes that those shards had spoken to. No window holds those back, so on a link of 25,000 packets a second the stop waited 12 ms behind them.

Fix: the two relays share no shard. That stop now brakes within 16.3 ms. Test: `wide_stops::one_relay_s_death_does_not_leave_it_to_the_node_that_takes_over` in `crates/sim/tests/contract`.

Left, with no test:

- The new leader's own stops still wait behind its handshakes. `Net::call_if_closed` paces them only once a queue has shown. Pacing them always would delay its inherited normal messages, and was not measured. Nodes of clusters of up to 256 call each other ahead, so it takes a larger one.
- Under that load most of the terminal's stops are [confirmed late](../wide-stops.md#under-the-whole-load), though they ran in time. That has not been traced.
