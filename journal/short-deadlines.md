# A short deadline must not cost three packets

## The problem

A day with deadlines of 30 to 55 ms [collapsed on 200 machines](collapse-on-200-hosts.md), at over four datagrams a message where the peak takes 1.3. A message under 45 ms was never batched, at any rate. It had a commit of its own, woke both followers and its receiver, and was sent twice. Its echo drew a hurried receipt too.

## The count

`mixed` at load 1.16 on 20 simulated nodes in two zones, with 250 to 500 µs a hop and an MTU of 1,500. Each node sends 2,080 messages a second, of which 730 have 32 or 42 ms. [A patch](short-deadlines-census.patch) counts each envelope under the first of these kinds that it holds. Figures are for one node and second.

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

[`Rhythm`](../crates/proto/src/net/rhythm.rs) gives each process a *period*: a fifth of the shortest deadline that over a quarter of its ticks meet, from 4 ms up to the cluster's tick. The old rule then applies as it stood, with the period for the tick. So rare short deadlines are hurried as before, and common ones are not short any more.

- Timeouts and promises still rest on the cluster's tick, and no sender counts on its receiver's period.
- A leader names its period with its entries, and its followers tick as often. They do not pass that on.
- A timer whose slack holds a period rings with a tick.
- An echo rides in the next tick's packet, and draws no receipt. It costs 0.07 datagrams a message, and 1% of the simulated time.
- A planning shard's large change no longer wakes its followers for each piece, if it fits the window whole. That moved 2.1 MB a second from datagrams of 1,280 bytes to full ones. The simulator knows only one size, and shows no gain.
- A node that is short of processor time counts as strained, even if it never sleeps and so has no late wake-ups.
