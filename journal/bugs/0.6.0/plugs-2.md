# plugs-2: a gateway with the manual's key could not get a default stop round its leader

Status: fixed

Found by a second outside test of clients and gateways (a model). Its key had only `--endpoint`, and it reached only the followers. It was tripped, and no default stop ran in 15 s.

Cause: a follower introduced a client to the leader only if its key had the priority `safety`, and the leader drops a stranger's frames. Most tests gave gateways a key for everything.

Fix: a follower also introduces the sender of a default stop. The leader still judges it by its grant. Such a key still causes no takeover and passes no budget, since it could then shut out real stops: its default stop is repeated until one counts.

Test: `open_trips::a_default_stop_goes_round_a_leader_that_has_never_met_its_gateway_whatever_the_key` in `crates/sim/tests/contract`.

Runs: The outside script showed the bug before the fix, and now passes on real processes, as does its control.

Cost: none.
