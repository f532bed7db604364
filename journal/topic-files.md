# Topics on disk

## The problem

All of a shard's topics shared one ring of 64 MiB in the replicated state. 100 positions a second filled it in two hours, and then pushed out the moves too. A database's reader that was down overnight lost results, which to a port is lost data. A larger ring costs its size in memory on three nodes, and a new replica counts only once it has copied all of it.

## Options

Only the last was built. The others lost on paper.

| Option | Verdict |
|---|---|
| Map the snapshot's volumes into memory | The protocol stays as it is. But a start, a transfer and a restore each hold a whole snapshot, and the node's own thread would fault on cold pages. A spare would take minutes to count, where it now takes a second, and stops cannot afford a second death meanwhile. |
| Files of all topics in order, rewritten as topics expire | Reading is one scan. But a rare topic's reader reads everything, and each rewrite needs the replicas to agree again. |
| Cut each stretch of the ring into a file for each topic | A rare topic gets a tiny file for each megabyte of a frequent one: 600,000 in a week at 1 MB a second. |
| **Open records for each topic in the state, sealed into files that the state lists** | Chosen. |

## The design

- **The ring stays, at 256 KiB.** Readers that follow are served from it on the node's own thread, as before. Cursors, numbers and clients did not change. Rows that leave it are sorted by topic, in one logged change.
- **A file is made from the state, by each replica for itself.** It costs no network. Its name is its first and last record with that one's time, so nothing is hashed.
- **Its bytes leave the state only when two replicas have synced it.** So "on two disks" holds at every moment. If disks are full, the state grows and work is refused. Dropping records there would have been simpler, and would lose confirmed data.
- **A new replica counts before it has the files.** Waiting would put gigabytes between a death and the next stop's quorum. The price is three rules. A working member is not made to leave until the two that stay are whole, since `apply` can drain and retire three nodes in seconds. A former member keeps its files until three members are whole, since a slow rolling restart beside spares replaces all three with no order at all. And `status` says when a replica is not whole.
- **Files are reached through a trait, from background jobs.** New kinds of output would have needed a request and an answer for each of list, read, write and remove, in the node and in the simulator. With the trait, a page is plain code that reads.
- **A lost file makes its reader wait.** "No node has it" cannot be told from a late mount, and a gap cannot be taken back.

## Gaps

A cursor is one number for each shard. Once topics are dropped apart, the kept records have holes between them, and nobody knows whose each missing number was. One gap at each topic's last dropped record would come after the reader had passed part of the loss, and could have no true count. So each hole before that record is a gap. For a reader of all topics the counts are exact, and a reader whose own topics have dropped nothing gets none.

A gap's place then lacks the time of its last record, by which a place is checked against disks that went back unnoticed. So that check skips places before the last dropped record, and only a leader that has just committed may act on a mismatch. A follower that lags still has the dropped rows, and would have called such a place rewritten.

## Where the retention is set

The cluster file has the default, and a program can name others. A table of topics in the cluster file would be better for operators. It needs a list in each version of the layout, and in all that compares and rewrites those, and is not built.

## Results

`bench/jobs.py` with a release build: three nodes, the feed and the reader on four cores and one ext4 disk, at a load average of about 180 on 32 cores. One run each. In every run each job had exactly one record in the reader's file.

| Run | Jobs | Took | Files on each node | A node's most memory |
|---|---|---|---|---|
| Seed 2: the feed killed 23 times, 2 nodes killed, 2 disks wiped, all nodes killed twice, the reader 6 times | 100,000 | 30.1 s | 55 MB | 109 MB |
| Seed 3: 19, 2, 2, once, 5 times | 100,000 | 25.9 s | 55 MB | 152 MB |
| `--calm --carriers 1 --rate 20000 --bytes 60`: new ids on one shard, none refused | 200,000 | 10.0 s | 25 MB | 129 MB |
| `--calm --bytes 10000`: 6,447 tries were refused as `overloaded`, and sent again | 60,000 | 30.2 s | 600 MB | 273 MB |

The last run was offered 40 MB a second and took 20. Its reader then needed 14.1 s, which is 43 MB a second. What limits either was not traced, nor how much of that memory was the flood's backlog. A run with 100,000 such jobs was cut off after 100 s, and [was traced later](example-terminal.md#a-topic-of-1-gb). In the simulator, a shard with 25 MiB of files has a snapshot of under 3 MiB.

The swarm of readers passed seeds 100 to 219 with files of 6 kB and a ring of 4 kB, so that nearly every page came from files. Four mutants stand for the rules above, and a test kills each. The first test of drains did not: it narrowed the links, and the copies still ended before the seats moved.

## Left open

- Nothing reads the files unasked, so damage to all three copies over months would be found too late.
- The list of files is in each snapshot: about 30 bytes for each, or 6 MB for 100 GB.
- With hundreds of busy topics, files shrink to some 16 KiB, and each costs two syncs.
- A backup has every file each time.
- The simulator's files are written at once. Slow or stalled writes of them are tested only as refusals.
