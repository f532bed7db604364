# Topics

## The problem

Data left the cluster only as commands to an endpoint, which has one client and drops what has expired. In a trial, a second dashboard threw the first off. Feeding a database took an outbox in an actor's state, a cursor and a polling loop.

## Where records live

These were compared on paper.

| Option | |
|---|---|
| Keep the log for longer, and read records from it | The log is mostly patches and receipts, and a replica that catches up by a snapshot has none of it. |
| Files of their own, outside the state | The only way to keep more than fits in memory. But it needs a second catch-up, a second backup, a model in the simulator, and reads that wait for a disk. Without the catch-up, replacing three disks in turn loses confirmed records. |
| A ring in the state, like the history's | Undo, transfers, backups and the comparison of replicas work as they are. But each snapshot would write all 64 MiB again, and on a full disk it would not fit the space that keeps stops going. |
| **That ring, with a store that writes unchanging chunks once** | Chosen. To the protocol a snapshot is still one string of bytes. Kept ids gain the same. The price is that retention takes memory too. |

The store knows a chunk by its hash, which is worked out once. Its address would have needed no hash, but then the first snapshot after each restart writes everything again, and a full disk cannot take that.

All of a shard's topics share one ring. A ring for each would keep a frequent topic from pushing out a rare one, but names can be made up at run time, so neither memory nor cursors would have a bound.

## JSON at the source

The history keeps postcard, and has the program show it on another thread. For topics that would run once for each reader, and a week of records would tie each upgrade to last week's types. So the turn writes JSON once, and serving is a copy.

## Reading

Readers use the history's marks, gaps, cursors, inquiries and merging. Three things had to differ.

- The history asks four times a second, which is too slow for 50 ms. A shard now keeps a request until it has records, and answers on a tick.
- An inquiry's reply came in 16 KiB for each round trip. A page now comes in a burst, which grows while nothing is lost.
- A replica had four cases, and a client one for each shard. A request that waits would have blocked `inspect`, so readers have places of their own.

A stream from the shard to each reader was the other choice. It would log every record once more for each reader, and a dead one would hold the sender's memory.

## Restores

The history finds a rewritten place by the time of its last event, and goes back by the wall clock. With a wrong clock that repeats or skips events, which a database cannot take. So a restore is a row in the ring, and the shard knows exactly where a reader's records and its own part.

At first a reader's place only counted the restores before it. A test on real processes then restored the wrong backup, and after it the right one. Both histories had one restore, so the reader skipped the records between the two backups. The swarm had missed that, since it kept one copy at a time. A place now names its branch, that branch's parent, and how many records the two share. The swarm restores any of its copies.

Replication can report one restore at two elections. That made two branches, and the second's parent was then unknown to the next restore, so the reader went back to the start. A branch with no records now hands its own parent on.

A zone that `apply` retires takes its records along, and its shards can tell nobody. So the reader makes that gap itself, from the layout.

## Cost

[Small records](../docs/performance.md#jobs-with-ids-and-readers) cost under a tenth of JetStream's on an idle machine. At a load of 100, one run of 50,000 a second with one reader had only 67% on time, which was not traced. Records of 16 kB cost nearly as much as there. In a profile with ten readers, waking threads had about a quarter of the samples, copying 9% and the cipher 5%. A page is copied at least twice on the node and three times in the reader, and it travels in small datagrams, where JetStream has TCP on loopback. Sharing the page's bytes is the next thing to try. Nothing has been tuned.

Those rates were so low that wake-ups outweighed the bytes. At 4,000 a second to one reader and 2,000 to ten, single runs on a busy machine gave 1.75 and 1.55 times the rate per core of Debian's JetStream 2.10. With ten readers, copying then had 11% of the samples, waiting for packets 19%, and writing chunks for snapshots 10%. Sharing pages would save a few percent by that profile, and was not built. Answering on every second tick would halve the wake-ups, but would use most of what is left of a reader's 50 ms.

The drill with ten readers took 10 cores, and some of its stops failed. The last run without readers took 4.6 and lost none, but that was an older, profile-guided build. Run both on one build first. If readers are the cause, suspect that each page leaves at once on the prompt lane: 200 pairs of reader and node make up to 20,000 wake-ups a second.

One later run of 30 s, profile-guided at 9a8161a8, took 5.5 cores with ten readers, where the whole scenario takes 3.7 without. All 2,966 stops braked, and one was missed as expired. Readers were 21 ms behind at the 99th percentile.
