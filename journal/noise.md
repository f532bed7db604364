# Delay is not overload

## The problem

On 200 machines that were idle three quarters of the time, [a tenth of bulk was refused](where-the-time-goes.md) as `overloaded`. [`noisy-network`](../scenarios/noisy-network.toml) and [`noisy-hosts`](../scenarios/noisy-hosts.toml) repeat that. No link in them has a limit, so every such refusal is false.

The shedder was the first suspect. Counted on seed 1, it refused only a sixth in `noisy-network`:

| bulk refused by | `noisy-network` | `noisy-hosts` |
|---|---|---|
| the log's budget of bytes | 6,671 | 674 |
| the shedder, at the sender; on arrival | 1,372; 396 | 2,413; 828 |
| a stream's throttle | 33 | 22 |

They share one cause. A spell of delay looks like a queue, so the gauge takes the link for the limit and cuts its rate. The window then builds a real backlog at that false rate, and the budgets and the shedder act on it.

All figures are simulated unless they say otherwise. Stops are few, so a difference of a few is chance.

## Options

| design | |
|---|---|
| Refuse only once a queue has lasted, as with a minimum over time (LEDBAT, Copa, CoDel) | Not built. Any time is too short for some spell, and a true flood would have that long to delay stops. |
| Send less, or in pulses, and see whether the wait follows (Nimbus) | Not built. A spell that ends by itself passes for success, and each trial holds work back. But ticks already send in pulses, which the chosen design uses. |
| A yes or no: do bursts spread out as on a link of under 40,000 datagrams a second? | Built first, and never applied. It cured both scenarios. But once the answer was yes, all noise counted: at 8,000 packets a second bulk stayed at 65%. The 200 machines' tunnels are dear, so they would probably have said yes. It also made reports late in a flood that starts at once, and took noise for a climb in one run of ten. |
| The best rate that bursts have lately shown bounds the own queue (BBR's filter) | Built. `noisy-network` had 99.99%, but `whole-load` braked 49 of 55 stops for 55. See below. |
| **The slope of wait against place in a burst bounds the own queue** | Chosen. |

**Why the best rate fails.** A wait is told beyond the path's best of late. A peer that is always last in a burst has a best that includes the queue, so it reports none. Only 2% to 3% of samples were too fast by half, but a maximum finds them: links of 2,500 datagrams a second "proved" up to 16,000. A difference between two envelopes on one path has no such error. Over 18,000 pairs, its median was 0.96 of the truth at 2,500 a second, and 0.90 to 1.02 at 8,000 under spells.

So `congestion/bottleneck.rs` keeps two costs, for a datagram and for a byte, and nudges them by the sign of each comparison. That is a running median, with no list and no further packet. Each path keeps one earlier sample.

## Each step

| step | what it showed |
|---|---|
| The greater of the two costs counts, and only that one learns | One cost ran away, and bytes took the blame on a link that is short of packets. Now they add up, and each moves by its share. |
| Compare any two envelopes | The window tops a queue up, so each burst's last envelope waits the same, and the slope is zero. `narrow-links` seemed up to 35 times as fast, and confirmed 45 of 76 stops. With only bursts that begin on a clear link, and the sum of costs, 75. |
| The bound alone, with no rule for a link that may be full | Enough for `whole-load` and `narrow-links`. At 1,500 packets a second it braked 46 of 55 stops, for 53 before and 52 with the rule. |
| That rule from 35% of use, in place of 50% | At 4,000 packets a second under spells, bulk fell from 65% to 24%. It is now 55%. |
| A flood that starts at once, on 30 Mbit/s | 5 of 16 runs confirmed every stop. Small packets had "shown" bytes to be free. Allowing 100 µs that cannot be seen gave 13, and counting a surge of use as full gave 16. |
| A neighbour is a peer that meets no queue while two others do | Four slow hosts made neighbours of all the rest. Now most peers must wait. That still passed at the start of a spell, in 2 of 6 runs with mixed noise, and cost up to 9% of a run's bulk. So a neighbour must also have waited in hardly any of its last 256 words. |
| A climb is judged on each path, and two must agree | No false climb in six traced runs of mixed noise. |

## Results

Each cell is f52c1c4b, and then a753b9d9 with this change alone, before the last two rules for neighbours. Seeds 9101 to 9105 were not used in the design. Runs last 4 s after 2 s.

| | stops | braked | confirmed | control, % | normal, % | bulk, % | takeovers |
|---|---|---|---|---|---|---|---|
| `noisy-network` | 398 | 387, 386 | 310, 313 | 98.13, 99.77 | 95.6, 100 | 89.7, 100 | 21, 13 |
| `noisy-hosts` | 398 | 398, 398 | 383, 379 | 99.52, 99.88 | 98.0, 100 | 93.5, 100 | 89, 54 |
| `narrow-links` | 790 | | 790, 790 | 99.99, 99.98 | | 12.4, 12.1 | 0, 0 |
| `shared-link` | 202 | 202, 202 | 200, 199 | 100, 100 | 99.84, 99.46 | 84.9, 94.1 | 6, 7 |
| `whole-load` | 202 | 201, 202 | 183, 185 | 99.82, 99.84 | 99.14, 99.00 | 9.6, 9.9 | 0, 0 |

Before, `narrow-links` had 26 late reports and `whole-load` one accepted miss. After, no promise was broken.

The final form ran on the same seeds, in a tree with later changes to leaders, groups and floods. It broke no promise either.

| | braked | confirmed | normal, % | bulk, % |
|---|---|---|---|---|
| `noisy-network` | 389 | 314 | 100 | 100 |
| `noisy-hosts` | 398 | 393 | 100 | 100 |
| `narrow-links` | | 790 | | 12.2 |
| `shared-link` | 202 | 202 | 99.96 | 96.2 |
| `whole-load` | 201 | 183 | 98.94 | 8.7 |

Other noise ran on `whole-load`'s 20 nodes. These cases were used in the design, with two or three seeds:

| | bulk before, % | after |
|---|---|---|
| 8,000 packets a second; 4 ms for 100 ms in every 400 | 62 | 100 |
| the same at 4,000, of which the load needs about half | 10 | 54 |
| 10,000; those spells, and others of 10 and 25 ms on random hosts | 56 | 99.6 |
| 6,000; two hosts frozen for 47% and 29% of the time, and random ones for 15 ms | 86 | 99.6 |

These were not, and ran on two seeds, at f52c1c4b and with the one owner. That tree has other changes too.

| | bulk, % | normal, % | stops braked; confirmed |
|---|---|---|---|
| 12 ms of jitter for 300 ms in every 700 | 74, 100 | 92, 100 | 38, 43; 32, 33 of 66 |
| spells of 3 to 6 ms with 2% loss | 80, **98.2** | 95, **99.5** | 66, 65; 53, 59 |
| one host slow by 15 to 21 ms for 2.5 s | 98.7, 100 | 99.4, 100 | all |
| 5 to 8 ms everywhere for 6 s | 97, 100 | 98, 100 | all; 29, 29 of 140 |
| 6 ms on half of the hosts | 65, 100 | 89, 100 | all; 48, 57 |
| 9 ms on what five hosts send | 58, 100 | 89, 100 | all; 56, 65 |
| four steps of 3 ms, up and down | 19, 100 | 53, 100 | 54, 55; 42, 45 |
| spells on links of 60 Mbit/s | 65, 100 | 95, 99.97 | all; 52, 55 |
| spells on `narrow-links` | 7, 10 | | 226, 226 of 239 confirmed |
| spells on four hosts, on shared links of 40,000 | 91, 100 | 98, 100 | all; 51, 53 |

The miss was a false neighbour again, and half of the hosts gave 97.8% on two other seeds. A wait counts only beyond the jitter, so once a spell has raised that, any peer seems to meet no queue. A word now counts towards a neighbour only while two others wait beyond the jitter too. Both cases then had 100% on the same seeds.

`shared-link` at 8,000 packets a second with 2 ms of jitter now refuses more, for its stops' sake. It brakes 42 of 55 for 35, and carries 63% of normal messages for 89%, and 14% of bulk for 67%.

## One owner

`net/congestion/` now holds all that a process believes about its links, with private state and one `Way` for each path. The window only keeps to the `Pace` that it is given. The log's budget and the shedder only read.

The aim was also to delete the older parts. Each was switched off in turn, on three seeds with 64 stops. Cells are stops braked, and normal and bulk in percent.

| off | `whole-load` | the same at 1,500 | `shared-link` at 8,000 |
|---|---|---|---|
| nothing | 64, 99, 10 | 63, 35, 0 | 61, 86, 18 |
| the gauge: the slope sets the rate, unless the link may be full | 64, 99, 14; 55 confirmed, for 60 | **58**, 36, 0; 37 late brakes | **58**, 82, 8 |
| the three rules for a spell's end, and the shedder's relenting | 64, 99, **5** | 63, **18**, 0 | 61, **48**, 8 |
| those three rules alone | 64, 99, 12 | 64, 34, 0 | 59, 86, 13 |
| sitting out jams, and the idle shared link | 64, 99, 9 | 63, 34, 0 | **58**, 84, **4** |
| taking jitter off | 64, 99, 12 | 63, 30, 0 | 60, 82, 11 |
| the standing queue's pressure | 64, 99, 10 | 64, 38, 0 | 59, 85, 17 |

So none is deleted. The slope is too coarse to pace by, and cannot find a share of a common link. The rules for a spell's end, the jitter and the standing queue show little gain here, but they serve cases that these runs lack: noise on a full link, and a shared link that is too fast to pace. They are the next to try. [noise-ablations.patch](noise-ablations.patch) has the switches, for 69bb1a2a.

### The next to try, tried

Each was switched off again, at 05a5d212, in cases that were made for it. Cells are normal and bulk in percent, on two seeds.

| off | 4,000 packets a second, with spells | 3,500, with 3 ms of jitter | shared 8,000 | shared, with spells of 300 ms | 400 Mbit/s, flooded |
|---|---|---|---|---|---|
| nothing | 97, 65 | 99, 95 | 79, 15 | 98, 91 | 93, 80 |
| the rules for a spell's end | 98, **56** | 99, 92 | 77, 13 | 99, 90 | |
| the shedder's relenting | 98, 68 | 99, 93 | **42, 5** | 97, 89 | |
| taking jitter off | 97, **50** | **35, 3** | 75, 13 | 97, 91 | |
| longer ways, and forgetting a peak of jitter | 97, 65 | 99, 92 | 78, 10 | **95**, 91 | |
| the standing queue's pressure | 97, 69 | 99, 94 | 78, 15 | 98, 90 | **76, 16** |

**Again none is needless.** Without the rules for a spell's end, two tests in `narrow` fail too. The standing queue's pressure had never shown a gain, passed every test of links when off, and was about to be deleted. But it is all that holds back a flood on a link too fast to pace: without it 25 of 61 stops were confirmed for 59, and 7,430 reports were late for 129. It now has a test. The estimator says whose a wait is, and these parts say what to do about it, so it replaces none of them.

## On fresh seeds

a5cff709, seeds 7301 to 7305, whole scenarios. No run broke a promise.

| | bulk, % | normal, % | small groups | wide groups | lifts, % | stops confirmed |
|---|---|---|---|---|---|---|
| `noisy-network` | 100 | 100 | 1,517 of 1,525 | 241 of 241 | 97.2 | 771 of 971 |
| `noisy-hosts` | 100 | 100 | all 1,525 | all | 99.7 | 970 |
| the same with no spells | 100 | 100 | all | all | 100 | 971 |
| `stolen-time` | 100 | 100 | all | all | 99.95 | 958 |
| 200 nodes, 1% of the peak's messages, steal with freezes of 4 ms | 100 | 99.99 | all 7,556 | 247 of 248 | 100 | 990 of 1,009 |
| `narrow-links` | 12.1 | | | | | all 2,968 |
| `shared-link` | 98.8 | 100 | all 441 | all 140 | 100 | 273 of 277 |
| `whole-load` | 11.2 | 99.07 | all 441 | all 140 | 99.8 | 262 of 277 |

## The window on loopback

A prototype of runs was held to 1.35 million messages a second by the window. The runs that were built since are not. On a quiet 32-core machine, with real processes and every wait counted as the process's own, three runs of `bare` carried 3.0 million a second, all on time. The gauge showed 2 to 4 Gbit/s, and something had lately waited for the window in 1% to 2% of samples. The prototype's limit was not traced.

Passing the window by gave only 1.5 to 1.6 million. The gauge then learns nothing, and the size of its first window also caps the log's bundles. That is probably why the older path took 80% longer without it.

## What is left

- **Noise on a link that may be full still counts.** The bound would have to hold to within a few percent there, and the slope wanders by a fifth or more.
- Stolen time passed for a lack of processors, which has [its own entry](stolen-time.md).
- **Two stops close together on a shared link of 7,000 packets a second** cost over 1% of that second's control in 2 or 3 of 16 seeds, and some such runs break a promise. `one_nodes_bulk_gives_way_to_its_neighbours_control` has one seed at that edge, which any change of timing can tip.
- A host's cost for each datagram counts as its link's. A tunnel that takes 55% of each second is taken for a full link.

## Heavy jitter

`heavy_jitter_refuses_nothing` rested on its seed. Under 10 ms of jitter the estimate of it wanders between 3.3 and 8.3 ms. In each dip waits passed for a queue, the gauge took the link for the limit, and the log's budget and the shedder refused. Those false limits also made more messages of 50 ms late.

Cells are percent on time. The right half is `whole-load` on its own narrow links with 8 ms of jitter, where stops fail in any case, and where a false alarm does good. Seeds differ between rows, from two to eight.

| | no limit: bulk | 50 ms | narrow: 100 ms | 50 ms | late brakes a run |
|---|---|---|---|---|---|
| as it was | 99.2 to 99.8 | 98.4 | 84 | 42 | 65 |
| less batching, by the jitter | 99.9 | 98.7 | | | |
| twice the jitter is taken off | 100 | 99.4 | | | |
| that, and followers bear a longer silence | 100 | 99.3 | | | |
| twice, but only from 2.5 ms on | 100 | 99.2 | 76 | 33 | 125 |
| twice, unless the link is much used | 99.7 | 98.9 | 80 | 39 | 104 |
| from 2.5 ms on, for the gauge alone | 99.9 | 99.1 | 80 | 39 | 113 |
| from 2.5 ms on, until a queue of twice the jitter is seen | 99.1 | 98.7 | 83 | 41 | 83 |
| the same, with four times | 100, but 99.7 on 16 fresh seeds | 99.0; 98.8 | 86 | 42 | 61 |
| a fading peak of the queue, against four times the present jitter | 100 | 99.2 | 79 | 41 | 108 |
| **four times, and at least 20 ms** | 99.9 | 99.1 | 84 | 42 | 76 |

The last two rows ran on eight bad seeds of those 16, where nodes had taken their first waits for proof, before they knew the jitter. The worst of them now has 99.5% of bulk and 98.8% of 50 ms messages. Twice the jitter everywhere also cost narrow links with 3 ms of it seven points of their 50 ms messages. In every row some runs have a group that was accepted and missed: two in 16 before, and four in the last eight. That was not traced. The chosen row's 76 late brakes, against 65, may be its price: the two were not run on the same seeds.

## Bad seconds on a shared link

They are seconds in which stops meet. One stop takes about 25 ms of each of its zone's two links, which control alone nearly fills, and a trace showed a queue of 40 ms that lasted 300. With stops evenly spaced, 12 of 12 seeds have 99.9% of control on time.

A part was our own doing. The standing queue is a mean that falls slowly, so control was still refused 200 ms after the queue had gone. It is now refused only while the queue is there. On the eight worst of 32 seeds, position reports rose from 99.37% to 99.79%, with stops and messages of 50 ms as before. The four worst seconds went from 98.0%, 98.3%, 98.4% and 98.6% of control to 98.9%, 98.9%, 98.8% and 98.1%. Bearing 25 ms in place of 8 turned refusals into late messages, and lost five more stops of 99. `narrow-links`, `shared-link` and `whole-load` have the same figures as before, on three seeds of 3 s.

**So 99% in every second is still missed,** on 4 seeds of those 8. A link that serves packets in order cannot carry a message of 50 ms behind two stops.

## Before and after

Seeds 8801 to 8805, which were not used in the design. Each cell is 3b62c6db, and then a tree with the changes above and [those for crowded hosts](crowded-by-others.md), among others. Bulk was 100% throughout, and no run broke a promise.

| | normal, % | small groups that failed | wide ones | 50 ms, % | lifts that failed | stops confirmed | changes of leader |
|---|---|---|---|---|---|---|---|
| `noisy-network` | 100 | 2, 2 of 1,508 | 1, 0 of 268 | 99.22, 99.24 | 36, 35 of about 2,100 | 754, 751 of 973 | 28, 29 |
| with no spells | 100 | 0 | 0 | 99.99 | 1, 1 | all | 3, 2 |
| `noisy-hosts` | 100 | 0 | 0 | 99.95, 99.94 | **5, 9** | 969, 969 | 39, 27 |
| 200 nodes | 99.99 | 0, **1** of 3,730 | 0 of 125 | 99.63, 99.61 | 0 of 559 | 504, 506 of 512 | 488, 525 |

The last row is `peak` for 5 s after 1 s, with no fault, 1% of its messages, 20 stops and 30 lifts a second, and all of its groups. Packets take 0.6 to 1.4 ms, and each host has two cores and the cloud's stolen time, in freezes of 4 ms. 125 wide groups cannot show 99%.

The stop to 6,300 machines was not run again. Its [last figures](wide-stops.md#on-080) have two seeds.

## Wide groups under held packets

With [held packets](crowded-by-others.md#held-packets) and 12% of stolen time on 40 nodes, a quarter of stops failed, which is over twice the real share. 7 of 282 groups of 120 then failed. Over 514, the median one was told to go 1 ms after its release, and held its actors for 33 ms. A fifth were waitlisted.

Most of the seven came behind other wide groups. Those go one at a time, so the last got its word with under 100 ms left, and one stalled shard then ended it. Three were reported as `overloaded`, so not every such refusal on the real hosts need have been the shedder's. Two that come together also clash and move in step, for up to five bookings, but that delayed no word to go in the one case that was traced. Nothing was changed. Running wide groups that share no actor side by side would not help, since these all share some. A shorter hold would.

Lifts are out of reach too. On the 200 hosts 65 of 65,825 failed at their actor, which is the whole allowance, and 159 more on the way to the gateway.

## One owner, still

No part of `net/congestion/` was deleted, since each has [a case that needs it](#the-next-to-try-tried). One estimate is still outside: `net/delay.rs`, the worst recent hop, which only timers read.
