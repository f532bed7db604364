# Queues on links

## The problem

On 16 real hosts `peak-equipment` collapsed in its warm-up, sent 9 datagrams a message and braked 1 of 31,218 stops. The simulator shows the same once a link limits packets. In `whole-load`, which fills 80% of each link when calm, 4 of 61 stops braked. In `stops-alone`, on links that are 85% idle, stops deposed 80 leaders.

Counting datagrams by kind showed five loops. In the collapse, nodes sent 78,000 a second for 41,000.

1. A stop cost each node 14 ms of its link, and followers waited 4 ms.
2. The safety lane passed the window, with all later entries and resends: 67% of all packets.
3. Timers ignored queues. Safety repeats rose from 1 a second to 10,296, and 22 stops became 919 default stops.
4. Late messages stopped being batched.
5. The gauge believed 3,250 on a link of 2,500.

All figures here are simulated, and most are single runs near a tipping point, so small differences are chance.

## The measure

| option | result |
|---|---|
| the window's own forecast | Known at once, but blind on a shared link, where the gauge believes 100,000 of 15,000. Kept as one input. |
| the existing lateness of envelopes and ticks | It mixes in the processor, so a busy host would throttle. |
| more probes | Each answer can cost a packet. |
| each header says how long the receiver's envelopes waited | Chosen. It costs up to two bytes and no packet. |

Twice the process's own worst late tick is taken off each sample. On real processes with too few cores, no sample of 8,665 then showed a standing queue of 2 ms. That was an early form, in one run.

The first form was wrong in four ways, and the swarm and a review found three of them within minutes:

- The mean of each tick's longest wait took jitter for a queue. A client with 20 ms of jitter refused 80% of its bulk. Now a queue stands by the least of a link's last four waits, less the largest drop among its last eight. Taking off half the spread instead hid a growing queue, which reached 500 ms.
- A path that became longer read as a queue for 14 s. A wait that has not changed for 0.8 s is now the path.
- The peak outlasted its cause by a second, so a leader that died after a spell of 50 ms cost a stop. It is now remembered only where queues recur, or the window has made one.
- Where a shard's replicas share a link, only gateways see the queue. Stops alone then collapsed it, with 59 of 70 braked. Gateways' word now delays repeats to them, and counts as the second witness for a node's.

## Each change by itself

One was left out at a time, from an early form: `whole-load` at 2,000 packets a second, two seeds, 58 stops.

| left out | braked | confirmed | control, % | normal, % |
|---|---|---|---|---|
| nothing | 56 | 41 | 98 | 34 |
| the gauge falls | 45 | 5 | 91 | 46 |
| repeats back off | 49 | 27 | 93 | 8 |
| a short link batches everything | 54 | 41 | 95 | 1 |
| [spare trips](cheaper-stops.md) | 54 | 25 | 98 | 32 |
| only the stop's own entries pass the window | 55 | 34 | 98 | 33 |
| no empty packets | 53 | 40 | 98 | 15 |
| the window's forecast feeds the measure | 54 | 39 | 97 | 25 |
| a trip's command waits for the window | 56 | 35 | 98 | 32 |
| frames wait two ticks, not one | 55 | 34 | 98 | 33 |
| short at 60% of use | 56 | 39 | 98 | 32 |
| resends obey the window | 56 | 42 | 98 | 38 |

The last two matter elsewhere. Without the first, `many-stops` at 4,500 had 86% of control for 98%. Without the second, at 3,000 it braked none of 209 for 120. Without followers' patience, a later form at 2,100 had 66 takeovers for none, and 74% of control for 97%. Longer bookings for groups ended most accepted misses, and refuse about a fifth of hand-overs at 2,500. Lazy default stops cut accepted misses from 24 to 6 in one run at 1,500. The back-off of handshakes and of gateways' words was not measured by itself.

## What was switched off, and what went

| mechanism | without it | |
|---|---|---|
| the window's room | 43% to 64% of control in a flood on lossy links of 30 Mbit/s, for 99% | kept |
| budgets of bytes for the log | 86% of control there | kept |
| pacing of small frames | 42 of 58 braked at 2,100 packets a second, for 58 | kept |
| the limit after halts | 1% to 3% of control at 25% loss, for 93% to 99% | kept |
| slices with parity | 70% of control at 15% loss, for 99.5% | kept |
| slices of large envelopes | about a seventh less bulk | kept |
| a second forecast for each priority's share | no worse, once use presses on the shedder | deleted |
| the overrun, a third measure of the queue | no different | deleted |
| sealing entries early while short | no different | deleted |
| not gathering while short | no worse | deleted |

These were built or taken from the prototype, gained nothing, and are gone: copies that wait for first sends, lazy commit notices, no echoes while queueing, an earlier start on reports, and sending all that waits ahead of a stop's entry. The last was worse: 200 of 213 confirmed in the lossy flood, against all. Leaving peers on the same host out of the window did not help `shared-link`.

## The gauge and jitter

A gauge that falls with each late probe is undone by jitter. With 5 ms and no limit at all, control fell to 12%, where 0.5.0 had 99.99%: a lower rate makes smaller bursts, and those look later still.

| cure | control under jitter | `stops-alone`, of 131 braked |
|---|---|---|
| no fit, and a corrected bound | 97% to 99.5% | 126 |
| no fit while many probes are far from their forecast | 86% to 99.9%, by threshold | 126 to 131, the other way round |
| fit only bursts of eight | 99.9% | 127 |
| that, or any delay over 6 ms | 99.9% | 131 |

The last was kept, with the doubt as a guard for the shedder. Jitter of 20 ms is still worse than before: 2% to 7% of control for 32%, though neither brakes a stop.

## Results

Whole runs on three fresh seeds each, with no promise broken:

| | braked | confirmed | control, % | normal, % | bulk, % |
|---|---|---|---|---|---|
| `stops-alone` | 178 of 178 | 177 | | | |
| `whole-load` | 178 of 178 | 176 | 99.5 to 99.7 | 93 to 95 | 0 |
| `many-stops` | 637 of 637 | 637 | 99.99 | 99.8 | 46 to 77 |
| `shared-link` | 177 of 178 | 172 | 99.96 to 100 | 100 | 100 |

Earlier seeds of `whole-load` still had an accepted miss or two, behind a group. Its calm need is about 2,000 packets a second. This is one run of 4 s and 33 stops at each limit:

| packets a second | braked | the same stops alone | control, % | normal, % | bulk, % | promises |
|---|---|---|---|---|---|---|
| 1,000 | 0 | 18 | 0 | 0 | 0 | broken |
| 1,500 | 24 | 33 | 18 | 0 | 0 | broken |
| 2,000 | 32 | 33 | 98.1 | 43 | 0 | kept |
| 3,000 | 33 | 33 | 99.9 | 99.7 | 6 | kept |
| 4,000 | 33 | 33 | 99.99 | 99.8 | 46 | kept |
| 8,000 | 33 | 33 | 99.99 | 99.9 | 99.9 | kept |

## A bid that hid another

With these changes, one seed of a test at 20% loss missed an accepted stop. The same scenario broke a promise in 3 of 40 seeds of 0.5.0, which made it tempting to blame chance. A trace showed a bug. A lost vote had deposed the leader. The follower that then bid had missed the last commit, so it named the stop before, which both others refused as decided. That bid came first in its list each time, and used up the turn of the bid that mattered.

The first guess was that the deposed leader waited too long to agree, and mending only that changed nothing. Now a bid names the latest overdue stop, and a replica that has had no leader for two delays agrees to any. Of 160 seeds, 1 has an accepted miss, for 3 before, with 6% more takeovers.

## What was left

[Shared links](shared-links.md) goes on from here.

- Below the calm need there is still a cliff. Earlier forms braked about 85% at 1,500, with 40% of control, so the doubt about jitter is the first suspect. Refusing control also saves few packets, since most are a tick's entries and acknowledgements.
- `shared-link` at 8,000 packets a second holds the queue to about 150 ms, but brakes only half its stops. Nothing paces a shared link.
- One of 200 short seeds, 500010113, refuses a group 2 s after the shortage. One of 250 others, 91000017, misses an accepted group in its warm-up. Neither has been traced.
- Nothing here has run on separate hosts.
