# relays-1: a takeover in a large cluster fills a narrow link, and the terminal's stop is confirmed late

Status: partly fixed

Found in the simulator: `terminal-stop` under its whole load, seed 90102. A stop came 24 ms after a relay had died, and braked one zone's last machine after 25 ms. 49 machines had it refused.

Cause: the zone's second relay had just taken over the first's shards. It began 123 handshakes in that tick, with the nodes that those shards had spoken to. No window holds those back, so on a link of 25,000 packets a second the stop waited 12 ms behind them.

Fix: the two relays share no shard. That stop now brakes within 16.3 ms. Test: `wide_stops::one_relay_s_death_does_not_leave_it_to_the_node_that_takes_over` in `crates/sim/tests/contract`.

Second fix: those handshakes were for the new leader's announcements. Those leave 0.6 ms apart, but their calls all left at once. Each call now waits for its announcement's time. Test: `large_clusters::a_new_leader_spreads_its_calls_to_those_that_its_shard_has_spoken_to`. A limit of 12 calls a tick for traffic that can wait was tried first. On 300 nodes it had 9 takeovers for 3, and confirmed after 11.3 ms for 8.7.

Left, with no test: under that load the terminal's stops are often [confirmed late](../wide-stops.md#under-the-whole-load), though they ran in time. With no fault, 0.5 s measured and seed 90103, 0 of 3 were confirmed in time before the second fix, and 2 of 3 after it and other work. The later run had 3 accepted misses, and the earlier 1.

A trace of the earlier run shows that neither the sender nor the relays are the limit. Over nine in ten receipts reach a relay within 8 ms. After the warm-up, 1 to 7 of the 1,000 nodes answer later than 10 ms, and one is enough. On 300 nodes such a node's safety packets queued for 5 to 10 ms on its own link, and then often those of the neighbour that took over from it. The likely cause is one tick's packets to a hundred peers: a link of 25,000 packets a second is just too fast to be paced (`FAST_RATE`). Next: spread a tick's patient envelopes beyond some dozens.
