# Bounding memory and disk, and pacing recovery

All real-process figures here are from a 32-core machine with a load average of 50 to 85, with data on tmpfs unless a disk is named. Counts of late stops are therefore high, with or without a fault.

[recovery.md](recovery.md) takes up what this left unmet.

## The problems, in 0.3.0

- Nodes that ran in 100 MB needed 2 GB to start. The log was replayed as uncommitted, and each change of length kept the actor's whole old state.
- 95 MB of state took 675 MB of disk and 980 MB of memory. The log could reach 4.5 times the state, the store held all of it in memory, and a shard could pin four times its log in segments.
- A catch-up failed 83% of stops on 100 Mbit/s, and sent the state five times. A large one never ended, since the offer lasted 500 ms.
- Changing the length of a state in two places logged everything between them.

## Starting

| Option | |
|---|---|
| Only make the way back small: a reversed delta | Done, and it rescues 0.3.0's data. Alone, the journal is still some multiple of the log |
| Keep no way back, and rebuild if an old entry is overruled | Needs the snapshot kept, and a path that would almost never run |
| Log the commit as a change | Every entry is journalled once before the later one is seen |
| Note the commit in the meta, each 256 KiB | Chosen. The store orders it after its entries. It also spares a restarted follower being sent what it has |

Replay time needs a bound too, since 20 bytes of log can copy 4 MiB. So copied bytes also make a snapshot due.

Large planning shards are read on other threads while the node runs. With 1 GB of them, the first stop after a blackout was delivered 0.22 s after the processes started, and the planners were ready 2 s later.

## Disk

Two snapshots and a log of one state fit three states, so the log must stay under one. The price is writing: about 1.6 bytes of snapshot for each byte logged.

The first plan was to leave entries in their segments, and have the checkpoint point into them. That writes each once. It fails on frames being padded to 4 KiB and shared between shards: a large shard with slow writes pins many times its log. So old entries move to files of their own, which also takes them out of memory. A snapshot is written beside the checkpoint's other work, or a long one would stop that.

Who refuses? If any short replica made the shard refuse, one disk full of junk would stop ordinary work on six shards. If only the leader counted, both followers could fill together. So it is the leader or both followers, and a lone short follower is not fed.

95 MB of state under 16 MB/s of edits peaked at 322 MiB of disk and 489 MiB of memory. On 300 MB disks with a state that kept growing, normal work was refused, 998 of 999 stops were on time, the nodes served stops again after being killed, and took all work once the disks were enlarged.

The first version passed that, and then filled a disk in a later run and could not start. Its checkpoint threads had been starved, and it had not counted the stretches that it still owed. Free space is now net of those. One run in three still filled a disk: a follower that had been left behind had room again, so the leader took work, which only the other, full follower could commit. Only a follower in step now counts, and one with an exhausted disk drops large entries whatever its leader thinks.

## Memory

A snapshot shares the actors' bytes, so it costs only what changes while it lives.

Wrong guess: that counting live bytes was enough. With glibc's allocator, 286 MiB of state under heavy writes and one restart took 1,983 MiB, and 477 MiB took 4,032. Each thread's heap grows to hold whatever has passed through it.

| Option | Peak MiB, of 1,358 allowed | |
|---|---|---|
| As it was | 1,983 | |
| One heap (`MALLOC_ARENA_MAX=1`) | 1,021 | Rejected: a preempted or crashed handler would hold the lock that the I/O thread needs |
| Map each large block (`MALLOC_MMAP_THRESHOLD_=65536`) | 1,061 | Rejected: page faults. 32% of edits were delivered, against 75% |
| `malloc_trim` near the limit | 1,053 | Chosen. It costs nothing below the limit, and all 2,351 stops of that run were on time |

## Catching up

The receiver paces, by how much longer its chunks take than the quickest. Loss is a poor signal here: a queue of 50 ms loses nothing until every stop has failed. Chunks shrink with the window, since 24 KiB alone is 10 ms at 20 Mbit/s. The entries after the snapshot are asked for in the same way, but come as ordinary appends, so replication needed no new rule.

| Wiped node, three runs | Ready after, s | Bytes received, in states | Stops on time |
|---|---|---|---|
| 30 MB over 100 Mbit/s | 5.5, 3.2, 4.7 | 1.09, 1.09, 1.10 | 800 of 800 |
| 6 MB over 20 Mbit/s | 5.7, 3.9, 4.1 | 1.20, 1.22, 1.27, with the usual traffic | 801 of 801 |
| 100 MB, one run | 1.5 | 1.08 | 150 of 150 |
| 1 GB, one run | 12.1 | 1.08 | 700 of 700 |

Real drills with gateways, three nodes and 50 stops a second, one run each, with no violation:

| | Braked | Confirmed in 20 ms |
|---|---|---|
| Three wipes, 30 MB over 100 Mbit/s | 3,223 of 3,223 | 99.94% |
| Three wipes, 6 MB over 20 Mbit/s | 3,223 of 3,223 | 99.72% |
| Five planned restarts, syncs of 4 ms | 3,015 of 3,015 | 100% |

What failed first: the leader kept its log from what a follower had acknowledged. A restarted follower has only what it had synced, so it missed by a few entries and fetched 95 MB. Keeping from the synced entry cut that restart from 17.9 s to 1.7 s.

Not built: keeping a half-fetched snapshot across the fetcher's own restart.

Not met: on disks of 4 ms and 60 MB/s that take one sync at a time, under 2,000 edits a second, a rolling restart had 7 of 1,000 stops late in its best run and 46 of 950 in the run before. With no restart it was 0 and 3 of 1,000. The machine's load was not ruled out.

Four minutes of 16 MB/s of edits to 500 MB, with seven kills, peaked at 1,740 MiB of memory and 1,495 MiB of disk. 3.7% of the edits were refused, and the cause was not isolated.

## Deltas

Best of five, on 125 KB of 50,000 slots, with changes that alter slots' lengths:

| Slots changed | Own search | `similar` 2, Myers | `imara-diff` 0.2, Myers |
|---|---|---|---|
| 2 | 7 µs | 279 µs | 1.0 ms |
| 10 | 17 µs | 548 µs | 11 s |
| 100 | 598 µs | 2.1 ms | 13 s |
| all | 41 µs | over 2 s | 15 s |

All three gave the same sizes for the first three rows: 13, 65 and 649 bytes. The libraries are made for lines, and have no useful bound on a rewrite. The search uses `memchr`.

Taking the nearest agreement failed on nearly empty and on periodic tables, where wrong shifts agree for a while. It takes the longest, and searches the whole after a run of short ones.
