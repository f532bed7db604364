# late-1: on a host that is short of processors, a stream of stops can collapse the cluster, and most then do not brake in time

Status: fixed

Found by timing 7da2bb0e against 576d0035. It came with [carried stops](../../carried-stops.md), and no release has it.

## How it showed

`two-zones-equipment`, cut to 35 s, sends 100 stops a second to 63 machines each. The two release builds ran in turn on a virtual machine of 32 cores that ran nothing else.

| | 7da2bb0e | 576d0035 |
|---|---|---|
| Stops that did not brake, of 3,497 | 52, 47, 48 | 1,606, 3,388, 108 |
| Cores | 6.2, 6.0, 5.6 | 15.8, 24.4, 10.3 |
| Seconds that its cores waited for their host | 7, 5, 1 | 139, 189, 49 |
| `lost_brake` | 0, 0, 0 | 6,540, 27,566, 0 |
| `late_report` | 0, 0, 0 | 1,893, 6,912, 0 |

The same scenario for 12 s, in the `checks` profile beside other work, once each. The later build has every change to the product of this release's first landing.

| Cores allowed | 7da2bb0e: not braked of 1,222, and late turns | Later |
|---|---|---|
| 32 | 14, 7, on 4.5 cores | 14, 7, on 5.2 cores |
| 7 | 31, 130 | 728, 38,446 |
| 5 | 93, 356 | 78, 204 |

So it is a state that the cluster falls into, and not a steady cost. In the bad run 726 stops were refused as `deadline_too_short`.

A pause of all nodes for 1 s, on seven cores, showed it in each of three runs: the cluster had not recovered 4 s later, where 0.8.0 had within one.

## Cause

A profile had no hot spot, and the walks of the alarms were not among its first 50 rows. The nodes sent 2.6 times as many bytes as 0.8.0's. A sender repeated its whole backlog with each new late stop, and each witness its own every 50 ms, both up to 96 KiB to three replicas. Gateways asked beside them.

## Fix

Each late stop still has its own turn, but is told of about once, and the leader takes them in paced batches. [Late stops](../../late-stops.md) has the design, the figures and the `lost_brake` verdicts.

Tests: `stops_that_a_pause_has_made_late_cost_their_gateways_little_more_than_others` in `testing/drill/tests/simulated/processors.rs`, and `each_stop_of_a_backlog_has_one_turn` in `turns/carried_stops.rs`.
