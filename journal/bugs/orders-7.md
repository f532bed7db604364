# orders-7: on an endpoint of two shards, a power cut ends a watchdog's stop for good

Status: open

Found by an independent test of the fixes to timers and gateways (a model). The gateway gets "go safe", which needs no resume, and never the stop. The raiser is told `Superseded`, though the only other command was older than the lapse.

Cause: the shard takes a shared gateway's `superseded` as final, even where that is only doubt. A lone replica's warning is dated when it arrives ([gates-1](gates-1.md)). And after the raiser's own hosts have booted, nobody knows how old the alarm is.

No fix has been tried. The first case needs the gateway to say that it is in doubt, and to drop the warning's time once the command has come; the alarm must then not be repeated for ever if that command was overruled. In the second, the shard cannot tell a stop from a move, and a move must not pass.

Test, expected to fail: `testing/bugs/orders/warning-of-older-move-ends-watchdog.py` and `testing/bugs/orders/power-cut-ends-watchdog-at-shared-gate.py`.
