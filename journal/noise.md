# Delay is not overload

**This is not in the product.** [noise.patch](noise.patch) ends nearly all false refusals under noise, but makes [three cases worse](#why-it-is-held-back). It has the code, its tests and the manual's text.

## The problem

On 200 machines with five sixths of their processors idle, 0.7.0 refused a tenth of its bulk as `overloaded`. [`noisy-network`](../scenarios/noisy-network.toml) and [`noisy-hosts`](../scenarios/noisy-hosts.toml) repeat that. No link in them has a limit, so every such refusal is false. The aim is 99.99% of bulk and 99.9% of normal messages, with no fewer stops, and with narrow links no worse.

All figures are simulated, in runs of 3 s after 2 s. "Before" is the same program with the patch's verdict fixed at "ours". A run has only 18 to 127 stops, so a difference of a few may be chance.

## Which part refuses

Counted on seed 1, over all nodes:

| | `noisy-network` | `noisy-hosts` |
|---|---|---|
| ticks | 50,290 | 52,002 |
| with the link taken for the limit; for short | 7,987; 7,639 | 5,057; 1,183 |
| with the shedder pressed by the window; a standing queue; a jam; the processor | 208; 25; 167; 0 | 448; 163; 0; 0 |
| bulk refused by the log's budget of bytes | 6,671 | 674 |
| by the shedder, at the sender | 1,372 | 2,413 |
| on arrival | 396 | 828 |
| by a stream's throttle | 33 | 22 |

The shedder was the first suspect, but in `noisy-network` it refuses only a sixth. The parts share one cause. A spell of delay looks like a queue, so the gauge takes the link for the limit and cuts its rate. The window then builds a real backlog at that false rate, and the budgets and the shedder act on it.

## Options

| design | |
|---|---|
| Refuse only after a queue has lasted for some time | Not built. Any time is too short for some spell, and a true flood would have that long to delay stops. |
| Send less, and see whether the wait falls | Not built. A spell that ends by itself passes for success, and each trial holds work back. |
| Take overtaking at a spell's end for proof of noise | Not built. It comes too late, and a stalled host or a tunnel keeps packets in order. |
| **Ask whether the process's own bursts spread out** | Chosen. Of two envelopes that leave together, a narrow link delays the later one more, and noise does not. Headers already carry the waits, so it costs no packet. |

The patch adds `net/bottleneck.rs`, with one verdict for a process: is the wait *ours*? It is if bursts spread out, if the wait keeps climbing, or if the process sends enough to fill a fast link. Otherwise no wait reaches the gauge, the standing queue or the jams. Timers still allow for it. No old part is deleted yet, and the verdict is not yet one for each path.

## Results

Each cell is before, and then with the patch. The noisy scenarios ran on seeds 801 to 805, and the others on 801 to 803. None of those seeds was used in the design.

| | stops | braked | confirmed | normal, % | bulk, % | takeovers |
|---|---|---|---|---|---|---|
| `noisy-network` | 320 | 315, 316 | 232, 246 | 93.9 to 95.7; 100 in four, 99.917 in one | 87.7 to 91.3; 100 in four, **99.891** in one | 22, 6 |
| `noisy-hosts` | 320 | 320, 320 | 306, **301** | 97.7 to 98.4; 100 | 90.1 to 94.6; 100 | 68, 47 |
| `narrow-links` | 373 | | 373, 373 | | 11.7 to 12.9; 12.7 to 12.9 | 0, 0 |
| `shared-link` | 73 | 73, 73 | 73, 73 | 100; 100 | 86 to 100; 96 to 100 | 3, 4 |
| `whole-load` | 73 | 73, 73 | 66, **64** | 98.7 to 99.4; 98.3 to 99.2 | 6 to 19; 6 to 20 | 0, 0 |

Other noise was tried on `whole-load`'s 20 nodes, with seed 711:

| | bulk before, % | first form | the patch |
|---|---|---|---|
| no limit; 12 ms for 15 ms in every 70 | 19.5 | 100 | 100 |
| no limit; 7 ms for 1.2 s in every 2 | 57.1 | 100 | 100, but 26 of 28 stops braked, for 28 |
| no limit; 40 ms on six hosts, for 200 ms in every 900 | 30.9 | 100 | **91.2** |
| 8,000 packets a second; 4 ms for 100 ms in every 400 | 62.8 | 62.5 | 65.4 |

So noise on top of a narrow link is not cured: once the wait is ours, all of it counts.

## Each change by itself

| step | what it gained or cost |
|---|---|
| The verdict alone (the first form) | Bulk and normal went to 100% in both noisy scenarios. But `noisy-hosts` confirmed 121 of 133 stops, for 127 before (seeds 701 and 702). |
| A stop's receipts and word of the brake no longer wait behind noise | 130 of those 133. Kept. |
| In place of that, no queue towards gateways at all under noise | 126. Dropped. |
| Timers between nodes also ignore noise | 131 and 128, on top of the last two rows. That is within chance, so it was dropped. |
| Pairs leave out peers beside the link and include near gateways, and the climb follows the wait that two peers agree on | Made together. `shared-link` at 8,000 packets a second braked 58 of 59 stops, as before; the first form braked 52. It also brought false climbs. |

The first form took a shared link for a wide one. Most of a node's packets there go to neighbours and meet no queue, and those pairs probably outvoted the rest. Its climb went by each tick's shortest wait, which is a neighbour's too.

## Why it is held back

1. **A flood that starts at once can break a promise.** `narrow-links` with seed 803 had 38 late reports, and those listed were in its first 0.3 s. With noise added, seed 711 broke a promise in both forms. None of the seven runs before did. It has not been traced. The suspect is the idle start: pairs that meet no queue can end the first assumption that the link is narrow, and the gauge then forgets its limit just as the flood comes. Try counting only pairs that have both waited, or taking a sudden rise in what the process sends as evidence.
2. **Noise sometimes passes for a climb,** which then counts for 5 s. Seed 804 of `noisy-network` was the only one of the ten runs with a climb, and the only one that missed the aim. The 91.2% above probably has the same cause. The first form's climb, by the shortest wait, had no false case in those that were counted. Try the shortest wait among peers that are not beside the link.
3. **Jitter hides a shared link.** With 2 ms of jitter, `shared-link` at 8,000 braked 21 of 28 stops before, 9 in the first form and 18 with the patch. On a second seed it was 20, 15 and 20 of 31. All of those broke promises. A vote by sign wastes most of each sample; a fitted slope of wait against place in the burst would need fewer.

The five fewer confirmations in `noisy-hosts` are unexplained. With fewer takeovers, leaders may stay longer on slow hosts.

## What has been tested

Of the drill's 25 `narrow::`, `tuning::` and `slack::` tests, 24 passed with the patch, and the rest were not run to their end.

The contract tests, the patch's unit tests and Clippy have not been run on it, and nothing has run on real processes. Its new test of the two scenarios has not been run without it, though their figures before are far below its limits.
