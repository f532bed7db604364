# A short deadline must not cost three packets

## The problem

A day with deadlines of 30 to 55 ms [collapsed on 200 machines](collapse-on-200-hosts.md), at over four datagrams a message where the peak takes 1.3. A message under 45 ms was never batched, at any rate. It had a commit of its own, woke both followers and its receiver, and was sent twice. Its echo drew a hurried receipt too.

## The count

`mixed` at load 1.16 on 20 simulated nodes in two zones, with 250 to 500 µs a hop and an MTU of 1,500. Each node sends 2,080 messages a second, of which 730 have 32 or 42 ms. [A patch](short-deadlines-census.patch) counts each envelope under the first of these kinds that it holds. Figures are for one node and second, and "after" is the first form of the change. The least is an estimate for a period of 6.4 ms.

| | envelopes before | after | least | datagrams before | after | kB before | after | least |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| entries, to two followers | 1,002 | 517 | 312 | 4,299 | 4,058 | 5,149 | 5,094 | 2,780 |
| chunks of large payloads, and fetches | 38 | 36 | 12 | 497 | 494 | 666 | 665 | 665 |
| messages | 1,693 | 830 | 700 | 1,935 | 1,079 | 890 | 766 | 725 |
| their echoes | among those | 111 | | | 111 | | 119 | 110 |
| acknowledgements | 943 | 183 | 0 | 943 | 183 | 18 | 12 | |
| groups' words | 173 | 155 | 150 | 173 | 155 | 12 | 12 | |
| receipts | 553 | 278 | 250 | 553 | 278 | 89 | 78 | |
| heartbeats, repeats, words to clients | 58 | 63 | 50 | 57 | 65 | 7 | 19 | |
| **all** | **4,460** | **2,173** | 1,470 | **8,457** | **6,423** | 6,831 | 6,765 | 4,280 |
| for each message | 2.14 | 1.05 | 0.7 | 4.07 | 3.09 | 3.3 | 3.3 | 2.1 |

| | before | after | least |
|---|--:|--:|--:|
| entries that wake followers | 493 | 67 | 50, for groups and stops |
| syncs | 1,281 | 404 | 156, and 150 for those |
| wake-ups, with one for each sync's end | 4,007 | 1,520 | |
| steps | 7,146 | 2,599 | |
| simulated cores | 0.37 | 0.22 | |

A commit has no packet of its own: its index rides on the next entry.

**The least is about 1.8 datagrams a message, so the aim of 1.6 cannot be met with this load.** A node's actors send 1.39 MB of payload a second. Each byte must reach two followers, or a leader's death would lose a send whose turn has counted, and its receiver. That is 4.2 MB, or 1.4 full datagrams a message. Each envelope then ends in a datagram that is half empty. Over half of the payload is in `dump`, which is 0.6% of the messages.

Entries hold 2.5 MB for those 1.39. About 0.63 MB is `dump` again, since a receiver logs a message of over 40 KB before it runs it. The rest is changes of state, timers and headers.

## Options

| | why, or why not |
|---|---|
| Batch by ticks of 10 ms down to 25 ms | The wait for a tick, the commit and the receiver's tick take up to 30 ms, so 32 ms fits only with no delay at all, and no echo does. |
| One hurried commit in each tick | It fits, but costs three wake-ups and two syncs more in each tick. An echo must still have a packet of its own. |
| All replicas tick at one instant | Stops would meet three busy threads at once, and nodes that share a host would queue. |
| **Tick faster** | With `tick = "6400us"` and no change of code, the load took 2.99 datagrams for 4.07, and 4.2 cores for 7.5. Its senders' timers already woke each leader 240 times a second. |

## What was built

[`Rhythm`](../crates/proto/src/net/rhythm.rs) gives each node a *period*: a fifth of the shortest deadline that over a quarter of its ticks meet, from 4 ms up to the cluster's tick. The old rule then applies as it stood, with the period for the tick. So rare short deadlines are hurried as before, and common ones are not short any more.

- Timeouts and promises still rest on the cluster's tick, and no sender counts on its receiver's period.
- A leader names its period with its entries, and its followers tick as often. They do not pass that on.
- A timer whose slack holds a period rings with a tick.
- An echo rides in the next tick's packet, and draws no receipt. It costs 0.07 datagrams a message, and 1% of the simulated time.
- A planning shard's large change no longer wakes its followers for each piece, if it fits the window whole. That moved 2.1 MB a second from datagrams of 1,280 bytes to full ones. The simulator knows only one size, and shows no gain.
- A node that is short of processor time counts as strained, even if it never sleeps and so has no late wake-ups.
- Clients keep the whole tick. With a period of 4 ms, a client's flood of 20 ms went by ticks, its credit came back later, and a node delivered 36,800 a second where its test asks for 48,000. A client's message needs no commit first, and its busy streams share packets by themselves.

One zone of six nodes with only small messages takes these datagrams for each:

| deadline | 50 ms | 44 | 37 | 30 | 25 |
|---|--:|--:|--:|--:|--:|
| before | 0.73 | 3.44 | 3.52 | 3.60 | 4.15 |
| after | 0.73 | 0.83 | 0.94 | 1.09 | 1.29 |

On 200 simulated nodes for 1 s, the load takes 3.30 datagrams a message for 4.25, with all of 414,660 a second on time. The median of its 32 ms traffic rises from 6.5 ms to 12.7.

## Noisy hosts

Ticks spend slack that a noisy host may need. This is the same load with 1 to 3 ms a hop, 7% stolen in spells, and twice the cost of work. It takes 4.2 datagrams a message and 0.6 cores a node before the change, as the 200 real hosts did. Two seeds each, which differ by up to a point from chance alone.

| | 32 ms on time, % | datagrams | cores of 20 nodes |
|---|---|---|---|
| before | 99.1, 99.5 | 4.23, 4.03 | 12.1, 11.4 |
| faster ticks | 97.6, 98.8 | 3.35, 3.18 | 8.6, 8.2 |
| **and a margin of twice the worst recent delay** | 98.1, 98.8 | 3.37, 3.22 | 8.8, 8.3 |
| instead a margin of 15 ms at all times, in an earlier build | 98.3, 99.5 | 3.63, 3.50 | 10.1, 9.8 |
| no margin, and no tick shortened for a late commit, in that build | 96.7, 93.0 | 3.28, 3.09 | 8.3, 7.7 |

**So with cores to spare, the shortest deadline loses about a point there, for 27% less processor time.** With 16% stolen all the time it was 82.1% before, 82.8% with faster ticks, and 85.0% with the margin, in one run each. Within the margin a message still leaves with a tick, but on the prompt lane.

Where a round trip takes most of a period, nearly every tick awaits a commit, and is shortened. Such a node ticks 320 times a second. The last row shows why that stays.

## A full thread

These are limits-4's twenty slow virtual hosts, at 41,500 messages a second offered. A run has about 55 stops, so their share is good to about five points. At a sixth of that load, 82% to 97% of stops are on time, since the hosts freeze.

| | seeds | on time, thousands | stops, % | 32 ms, % |
|---|---|---|---|---|
| before | 1 | 15.1 | 23 | 39 |
| faster ticks, and strained when short | 2 builds | 24.4, 22.7 | 48, 42 | 56, 56 |
| and a quarter of the time asleep, for which control is refused too | 3 | 21.8, 26.3, 25.5 | 79, 95, 89 | 74, 86, 80 |
| **and the two changes below** | 2 | 26.9, 27.2 | 92, 94 | 80, 81 |

**Room is what counts.** A thread that sleeps for a tenth of the time has steps of milliseconds, and queues in its sockets. Short deadlines and stops both wait there. So the share of sleep that a thread needs grows as its period falls, to a quarter. A third cost 3,000 to 4,000 a second, and saved no more stops. A node with no short deadlines still needs a tenth, and refuses no control for it.

Two loops fed on lateness. Each was switched off alone at 86,000 offered, with control refused only under a tenth of sleep:

| | on time, thousands | stops, % | repeats, thousands |
|---|---|---|---|
| both changes | 45.8, 38.4 | 83, 59 | 10, 24 |
| A follower reports a gap while the missing entry lies unread in its socket. Its leader takes that for a loss, and sends it again in slices with parity. | 33.2, 27.9 | 25, 14 | 31, 38 |
| A node that is short takes its late receipts for losses, and echoes. | 38.7, 35.4 | 67, 37 | 23, 24 |
| It refuses no control. | 48.5, 38.7 | 71, 29 | 10, 27 |
| It refuses control under a quarter of sleep, **as chosen** for the stops' sake. | 39.8, 33.3 | 75, 82 | 13, 19 |

## Tried and dropped

| | result |
|---|---|
| A busy thread stretches its period back to the tick. | No more on time, and 32 ms traffic fell by 3 points. The guess had been that this is how a busier node gets cheaper. It gets so by itself: 4.5 datagrams a message at 6,900 offered, 1.3 at 41,500 and 0.8 at 86,000, with refused bulk left out. |
| A stop puts off the tick by 4 ms, or takes unacknowledged entries along. | Within the noise at 41,500 offered. At 13,800 the two together had 87% to 94% of stops in three seeds, for 77% to 89%, which is worth more seeds. |
| A strained node shortens its tick for a late commit. | 18,800 for 24,400. Once in 100 ms: no clear change. |
| A period of a seventh of the deadline | 5% more processor time on noisy hosts, and no more on time. |

## Hurrying under strain

A strained node batches even what may then be late. At middling loads that fails the 32 ms control traffic while normal traffic passes. Letting a node with a short period go by each message's slack mends that, but collapses at high loads. Means of three seeds on the slow hosts, before the saves were planned by their mean:

| offered | batch all: on time, thousands | stops, % | 32 ms, % | normal, % | go by slack: on time | stops | 32 ms | normal |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6,900 | 6.6 | 90 | 90 | 99 | 6.6 | 87 | 92 | 98 |
| 13,800 | 12.0 | 84 | 74 | 95 | 12.1 | 87 | 88 | 89 |
| 20,700 | 16.7 | 77 | 71 | 85 | 15.3 | 91 | 92 | 43 |
| 41,500 | 26.2 | 90 | 82 | 18 | 19.8 | 87 | 78 | 1 |
| 86,400 | 28.3 | 82 | 50 | 0 | 12.7 | 59 | 24 | 0 |

It was first tried only at a high load, and wrongly dropped. [A patch](hurry-under-strain.patch) goes by slack until the node refuses control, and batches all from there. It is not in, since not all suites were run on it, nor any real drill. Means of three seeds, with saves planned by their mean:

| offered | on time, thousands | stops, % | 32 ms, % | normal, % |
|--:|--:|--:|--:|--:|
| 13,800 | 11.9 | 87 | 80 | 88 |
| 20,700 | 15.6 | 86 | 85 | 51 |
| 41,500 | 25.3 | 91 | 86 | 8 |
| 86,400 | 36.4 | 75 | 58 | 2 |

## What stands in the way

- **Bytes.** Three quarters of the datagrams are full ones. A receiver need not log a large message that it runs at once, which would save 1.3 of 6.8 MB, or 0.43 datagrams a message. But only plain messages skip the log, and one to an actor with a large state is never plain. An entry cannot be split once its changes have been applied. It was not built.
- **Groups** with under 120 ms are still hurried. Nine a second cause 42 of a node's 67 hurried entries, and about a fifth of its envelopes.
- **Ten real nodes on three cores** carry 31,000 a second at 99.8%, and not 40,000. A message costs about 67 µs there, and the profile is flat: `memmove` has 7% of the I/O threads' time, and no other function over 2% but the clock, which the scenario's work reads.
- **A node cannot refuse control that others send it.** At 86,000 offered, the hosts that lose most time have hundreds of milliseconds in their sockets, and make most of the late reports.
