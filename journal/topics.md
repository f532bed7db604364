# Topics

## The problem

Data left the cluster only as commands to an endpoint, which has one client and drops what has expired. In a trial, a second dashboard threw the first off. Feeding a database took an outbox in an actor's state, a cursor and a polling loop.

## Where records live

These were compared on paper. The ring has since become only the newest part, and the rest [lies in files](topic-files.md).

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

A database cannot take a record that is repeated or skipped, whatever the wall clocks say. So a restore is a row in the ring, and the shard knows exactly where a reader's records and its own part.

At first a reader's place only counted the restores before it. A test on real processes then restored the wrong backup, and after it the right one. Both histories had one restore, so the reader skipped the records between the two backups. The swarm had missed that, since it kept one copy at a time. A place now names its branch, that branch's parent, and how many records the two share. The swarm restores any of its copies.

Replication can report one restore at two elections. That made two branches, and the second's parent was then unknown to the next restore, so the reader went back to the start. A branch with no records now hands its own parent on.
