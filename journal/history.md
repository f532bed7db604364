# History and inspection

**Problem.** After an incident nobody could say who had pressed stop. `explain` keeps the last few failures in memory, by a client's number, and the log leaves out any message that one entry both accepts and delivers.

## Where records live

| Option | Why not |
|---|---|
| A file on each node | It needs its own sync or loses the last events in a crash, a deposed leader writes turns that never count, and it does not move with the shard. |
| One actor that all shards send to | A stop would cost a further message, and the record of a cut-off zone would expire on its way. |
| Followers derive records from the log | The entry of a delivered stop has neither its sender nor its kind. |
| **A change in the event's own entry, into rings in the shard's state** | Chosen. It counts exactly if its event does, and snapshots, transfers and undo already handle it. |

These were compared on paper. The price is that every snapshot copies up to 384 KiB, where a small shard takes one after each MiB of log. That is why the rings are no larger, and why they are queues of shared 4 KiB chunks: the copy for a snapshot is made on the I/O thread.

A delivered turn's record is one of the turn's changes, so a group member's waits in its provisional turn and vanishes with an abort. A plain turn pays two comparisons.

## Floods

A record between two refusals keeps them from merging into one change, and overload refuses hundreds of thousands a second. So refusals for load are only counted, and decisions are rationed. Refused safety messages go to the other ring: any key can be refused without end, and must not push out a stop.

## Cursors

One number for a shard would have been enough to find gaps, but old stops lie between dropped records of the other ring, so each would have been reported between two gaps. So a cursor has a number for each ring, and each record one more for their order.

Numbers repeat after a restore. A reader that is ahead of a replica proves nothing, since a deposed leader is behind too. So the cursor also holds the time of the last record, and a mismatch is proof. Being ahead counts only against a leader that has just committed an entry. Making times rise within a shard would have given a simpler rule, but one node with its clock in 2050 would have spoiled every later time.

A command that prints and then saves its cursor repeats events if it is killed in between. `--append` has no such gap, since it reads its cursor back from its output.

## Reading

States are shown by the node, because the generic command, Python and a dashboard lack the program's types. That runs the program's own code on up to 4 MiB, and finding one actor's timers and rule cells means a scan of all. So a reply is made on a background thread from a copy, stepped back to the last commit as for a snapshot. The client repeats its question and names the next part, so a node has no timer for readers.

`serde_json` refuses maps with tuples as keys, which states often have. A serializer of our own would have been the fifth in the tree, so such a state is shown in RON.

## Wrong guesses

- With no gateway attached, a command's record came before that of its own stop, since the leader handles each change's events at once. A turn's record now comes first among its changes.
- Brake times on the live page were to come from the trips' receipts. Those reach any of three replicas, and would have been counted up to three times. The page adds a stop's record to its command's, which is an upper bound.

## Speed of the commands

[`bench/operating.py`](../bench/operating.py) times whole commands, with their start and connection. These are medians from a development build, with five nodes on one busy machine, so they are noisy.

| | 5,260 actors | 52,600 actors |
|---|---|---|
| `inspect` | 0.09 s | 0.18 s |
| `inspect`, from [one address](../docs/clients.md#without-the-cluster-file) | 0.35 s | 2.7 s |
| `history --actor` | 0.09 s | 0.40 s |
| `history`, about 26,000 events | 1.8 s | 2.6 s |
| [In C](../docs/c.md), from sending a stop to its gateway's signal | 0.65 ms | 0.62 ms |
| In C, a stop to every actor, until its outcomes | 42 ms | 1.1 s |
