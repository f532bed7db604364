# late-1: on a host that is short of processors, a stream of stops can collapse the cluster, and most then do not brake in time

Status: open

Found by timing 7da2bb0e against 576d0035. It came with [carried stops](../../carried-stops.md), and **0.8.0 does better here.** No fix has been tried.

## How it showed

`two-zones-equipment`, cut to 35 s, sends 100 stops a second to 63 machines each. The two release builds ran in turn on a virtual machine of 32 cores that ran nothing else.

| | 7da2bb0e | 576d0035 |
|---|---|---|
| Stops that did not brake, of 3,497 | 52, 47, 48 | 1,606, 3,388, 108 |
| Cores | 6.2, 6.0, 5.6 | 15.8, 24.4, 10.3 |
| Seconds that its cores waited for their host | 7, 5, 1 | 139, 189, 49 |
| `lost_brake` | 0, 0, 0 | 6,540, 27,566, 0 |
| `late_report` | 0, 0, 0 | 1,893, 6,912, 0 |

The `lost_brake` verdicts were not traced. The checker takes a replay for a default stop, which may explain them, as in [latch-8](latch-8.md). Until that is shown, they count as broken promises.

The same scenario for 12 s, in the `checks` profile beside other work, once each. The later build has every change to the product of this release's first landing.

| Cores allowed | 7da2bb0e: not braked of 1,222, and late turns | Later |
|---|---|---|
| 32 | 14, 7, on 4.5 cores | 14, 7, on 5.2 cores |
| 7 | 31, 130 | 728, 38,446 |
| 5 | 93, 356 | 78, 204 |

So it is a state that the cluster falls into, and not a steady cost. In the bad run 726 stops were refused as `deadline_too_short`.

## Cause (inferred)

A stop that is late or refused used to cost each machine one default stop, however many there were. It now has a replay of its own wherever its fields differ, as the drill's always do. Its sender, its witnesses and each gateway repeat it until then. That work makes the next stops late. Also, `owed_turn` in `leader/sets/late.rs` walks all of a shard's alarms twice for each repeat, so a backlog costs its square.

The simulator shows the extra work, but has cores to spare. All 20 nodes paused for 400 ms in a run of 6 s:

| | 7da2bb0e | Later |
|---|---|---|
| Gateways' datagrams a second, over the run | 7,674 | 17,799 |
| Late turns | 252 | 1,701 |

With the scenario's own faults, gateways send 19% more datagrams there, and 14% more on real processes.

## What to try

Index the owed turns by actor. Give one replay to all late stops of one sender, kind and scope whose fields no rule pairs by. [latch-4](latch-4.md) needs a turn for each value of a field that only the handler reads, so bound those per machine and not per stop. Let a gateway ask only if no witness has. Then run the scenario on seven cores, ten times for each build.

Test: `stops_that_a_pause_has_made_late_cost_their_gateways_little_more_than_others` in `testing/drill/tests/simulated/processors.rs` is expected to fail.
