# A host that other programs fill is no shortage

## The problem

[The third run on 200 machines](where-the-time-goes.md#c843d77d) refused 240,000 messages as `overloaded`, on nodes that used a fifth of a core. The guess was hosts that lose most of their time. Each host's result has its node's counters, its senders' failures by reason, and its stalls with their times, so the guess could be tested.

## What the results show

**The guess was wrong.** Over the 200 hosts, ticks short of processors correlate with refused bulk at 0.93, and with stolen time at 0.08. No host had more than 3,003 of them, which is 30 s. On the hosts that had most, the time that threads queued for a core jumped from about 4% to 40% within the last 30 s, and stayed there.

Those are the 30 s in which `bench/time_shares.py` sampled the nodes. `perf record -p` spins on a whole core once any thread of its process ends: 4.9 s of processor time in a run of 4.3 s here, against 0.25 s with no such thread, or when it samples by core. A node ends a thread whenever its standby replaces one. That was so for the I/O thread on 23 hosts, and 22 of them were among those that filled up.

| hosts | short ticks | refused: bulk | normal | control | control that was too late |
|---|---|---|---|---|---|
| 61 that filled up in the last 30 s | 33,607 | 156,635 | 12,426 | 4,568 | 38,262 |
| of those, two that also lost half of their time for a minute or more | 2,911 | 14,887 | 3,983 | 4,179 | 5,801 |
| the other 139 | 1,135 | 63,028 | 3,791 | 25 | 28,676 |
| of all, the 70 in zones with no full host | 1,549 | 16,765 | 512 | 4 | 9,315 |

A failure counts at its sender, so the third row is mostly what full hosts refused on arrival. The results have no time for each failure.

**The scenario's own faults cost next to nothing.** It has no flood. Of the eight nodes that it struck, the five that did not fill up refused 840 messages of bulk and lost 1,500 of control, which is no more than any five others. Each fault can cost a takeover's worth of one node's control, or about 100 messages.

So the measurement caused most of the refusals. But the node was wrong too: beside one busy loop it refused all of its bulk, which could free a twentieth of a core and shortened no wait.

## Options

| | |
|---|---|
| Bear a longer queue everywhere | Not built. On a host that nodes share it [lost stops](crowded-hosts.md#lost-deleted-and-kept). |
| Refuse for a while, and see whether the queue follows | Not built. Each trial refuses work, and where 200 nodes share a host no one of them sees any effect. |
| **Ask whose time fills the host** | Chosen. A node that is alone at its address knows its own processor time. If others have over half of the busy time, their wait is like stolen time. It is the node's own queue again once its thread is awake for two thirds of the time, since it then wants more than its share. |

Where nodes share an address, nothing changes. Nodes in containers of one host count each other as other programs, and so refuse later than they did. That was not measured.

## Results

Simulated, `stolen-time` for 4 s with two busy loops on each host of two cores, seeds 1 and 2:

| | bulk, % | normal | 100 ms | 50 ms | wide groups | lifts | stops braked; confirmed |
|---|---|---|---|---|---|---|---|
| before | 0.001 | 2.4 | 91.1 | 90.0 | 0 of 37 | 315 of 318 | 113; 124 of 168 |
| after | 100 | 99.999 | 99.996 | 99.3 | 37 of 37 | 326 of 327 | 112; 134 |

Three such nodes that are offered 120,000 messages of bulk a second carried none before, and carry 6% now. Control then loses 0.6% where it lost nothing.

The script now samples by core.

## Held packets

The same results have a stall for each packet that came 10 ms late from the zone's previous host, and for each slow wait or sync. Those of 20, 50, 80, 200 and 500 ms or more came 0.33, 0.078, 0.034, 0.0072 and 0.0009 times a second on each host. Freezes of 50 and 80 ms came only 0.0037 and 0.0009 times. The long ones come in runs that fall by one period each, as held packets do, and half of those over 100 ms were on five hosts. So the tail is the network's, and the simulator had none. With `link`, each freeze now holds the host's packets for a further time with a Pareto tail of 2.7.
