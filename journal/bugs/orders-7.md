# orders-7: on an endpoint of two shards, a power cut ends a watchdog's stop for good

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The gateway gets "go safe", which needs no resume, and never the stop. The raiser is told `Superseded`, though the only other command was older than the lapse.

Cause: the shard takes a shared gateway's `superseded` as final, even where that is only doubt. A lone replica's warning is dated when it arrives ([gates-1](gates-1.md)). And after the raiser's own hosts have booted, nobody knows how old the alarm is.

Fix, for the second case: where a blackout has hidden its age, a safety alarm whose message is some trip's stop is not dated back, and is tried until it is handed over. Its own shard's later commands still end it.

Left: a stop that no trip names, and the first case. These ways were worked through, and none was built:

- To pass any alarm in doubt would let an old move follow a stop, which is [brakes-12](brakes-12.md). With no trip, the shard cannot tell the two apart.
- To drop the warning's time once its command has come does not help after a power cut. That command's own time is then known no better, so the doubt stays, and the alarm would be repeated for ever.
- To pass a declared stop in the first case too, the gateway must tell doubt from a sure order, which changes what every gateway says. Without that, a stop would also follow commands that are surely later.

Test: `shared_gate::a_declared_stop_outlasts_a_full_outage_that_hides_its_age_and_nothing_else_does` in `crates/tidegate/tests/turns`. Also: the test after it, `testing/bugs/orders/warning-of-older-move-ends-watchdog.py` and `testing/bugs/orders/power-cut-ends-watchdog-at-shared-gate.py`, none of which declares a trip.

Cost: such a stop can follow a command that another shard sent during the blackout.

Fix of the rest: under [the rule of restarts](../restart-after-stop.md) the file says which alarms are stops. Such an alarm is never dated back, and is tried until it is handed over. The first case has the test `decided::a_lone_replicas_warning_of_an_older_move_ends_no_watchdogs_stop`.
