# What a message of the peak needs, and what stands in the way

## The aim

A message of the peak took 43,000 instructions and 12.8 allocations, and nodes sent about 950 bytes for it. The plan was to encode it once, and let the log, the wire and the next handler use those bytes. **That was not built.** The count below shows that it would gain 1% to 2% of a node's time, where [the build](default-build.md) had 15% to give.

## The count

Counts are `bench/cost.py peak` at f52c1c4b. Shares are of all samples in `perf` on one real zone of `peak-equipment`, at 82 µs a message.

| for one message | needs | has | share of real time |
|---|---|---|---|
| bytes sent | about 760: its payload of 262 to two followers, and to its receiver unless that is on the same node | 950 | |
| datagrams | 0.5 for those bytes at an MTU of 1,500 | 0.88; 1.01 with gateways | 9% in the kernel, 3% in the link and cipher |
| log entries | one for each shard and tick, 0.1 | 0.09 | 4% to write them |
| frames | | 1.8: 0.5 of messages, 0.5 of receipts and 0.8 of replication | |
| copies of its payload in memory | 4: three replicas' outboxes, and the handler | the same, and those in entries and packets | 2.5% in `memmove` |
| allocations | those 4 | 12.8 | 2% |
| numbers encoded, and decoded | | about 30 and 50, in 3,500 instructions | 0.9%; 4.5% with all other coding |
| followers' applying | | | 3% |

- **The payload must be logged.** Its sender's state counts once its entry is committed, so the next leader must be able to send it. The receiver logs no payload already.
- **Headers are a fifth of the bytes.** Without any, the pieces of envelopes would be fewer, but not the envelopes. The kernel's cost is mostly for each envelope.
- **Envelopes follow from the deadlines.** With 50 ms, a message must leave in the tick after its commit, and its receipt must be back before the sender repeats it. So most links within a zone carry one in each tick. [Longer waits](tick.md#tried-and-dropped) left no time for that repeat.
- **Instructions mislead.** Reading and writing numbers has 8% of the protocol's instructions, and under 3% of its time. That code is short and always warm. The time goes to code and data that a tick touches once.

The whole peak in the simulator costs 2.8 times as much for each message as one zone does. Nearly every function grows by a like factor, so that is the caches, and no work that grows with the cluster.

## What changed

| change | by itself |
|---|---|
| **A table that is empty takes three words of the state,** and a commit passes over one that has not changed. A shard has about ninety. A commit after any unusual change had called a function of its own for each. | A replica went from 13.8 KB to 9.2. In `peak`, 42,660 instructions for 42,960, 1,039 fetches of code for 1,087, and 270 misses for 276. In `stop`, 1,554 misses for 1,637, and 231,500 instructions for 232,100. A few other commits lie between the two counts. |
| The link puts an envelope together without its three maps, while the pieces come in a row. | Not measured apart. The maps had about 0.5% of the samples. |
| The store keeps its shards' queues in a list. Each frame had walked a tree of them over twenty times. | Not measured apart. The store's own code had 1.3%. |

Together, side by side on half a zone, both with fat LTO and huge pages, they took 1.03, 0.98, 0.94, 1.02 and 0.99 of the time. That is within the noise.

The budget for `peak` rose all the same, from 44,000 instructions to 44,500. Resting, runs of messages and credit for floods came at the same time, and with them the count is 43,500, with 11.4 allocations. They were not counted apart, and no function stands out beyond inlining that has moved.

## Not built

The gains are estimates from the profile, as shares of a node's time.

| option | gain | why not |
|---|---|---|
| A follower's payloads are slices of their entry | 1.3% | A message to a dead shard would pin an entry of up to 60 KB. Copying such survivors out needs a record for each, which costs what is saved. |
| A follower skips a send that the same batch of entries settles | 0.4% | Bulk settles later than a batch lasts, and the others are still warm. |
| Numbers with their length in front, as short as today's | 0.4% | Logs of earlier releases would need a second reader. |
| Frames that are decoded in place. One has 296 bytes, and is moved about twelve times. | 0.2% | |
| Successes are logged as settled only every 100 ms | 0.5% | After a takeover, an actor would be told `Unconfirmed` of messages that its shard had heard were delivered. |
| Receipts for bulk wait twice as long, to ride on other packets | 4% of the datagrams | The sender's repeat would come too close. |

## What is left

The protocol has about a third of the time, and no part of it over 3%. Beyond the build, the larger items are the number of wake-ups, the kernel's time for each envelope, and [the heap's small pages](default-build.md#the-heap-is-next).
