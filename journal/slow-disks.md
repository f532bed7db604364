# Many nodes on one disk

## The problem

With 60 to 80 nodes on one ext4 disk, most stops failed, followers took over hundreds of times, and some reports were late.
The runs below are `peak` cut to 2 s of warm-up and 6 s (80 and 120 nodes, with rates in proportion) or to 3 s and 7 s
(200 nodes), on 32 virtual cores.

## What the disk can do

400 threads that each write and sync their own file get 22,700 syncs a second with 4 KiB, 23,800 with 16 KiB and 17,900
with 64 KiB, and each takes 16 ms or more. At 16,000 a second one takes 0.6 ms. So syncs are scarce and bytes are not, and
refusing bulk traffic would not help the disk. We did not build that. This file system has no journal, so each sync also
writes the inode.

## Causes

| cause | how we knew | change |
|---|---|---|
| A leader whose last tick is not committed shortens its next, so a slower disk got more syncs | 80 nodes made 60,000 to 80,000 write requests a second | not while syncs take over 1.5 ms; and lazy writes rest for up to four ticks while syncs queue |
| Each tick synced once for each pool | by design | both pools share a frame, and the other pool's segments stay free for a stop |
| Followers blamed the leader for their own disks | the simulator | [takeover.md](takeover.md#when-every-disk-is-slow) |
| A new leader forgot how long a group had held a report, and so said that it had come late | four reports of one carrier, all given in the same instant | followers note when each report was logged |
| With 200 nodes, the kernel left piles of threads on single cores | a scheduler trace: one core never idle for 400 ms while most idled a fifth of the time. Nearly every late report that we sampled followed a tick that was 20 to 100 ms late | a thread that has queued for 1.5 ms changes core, and one that misses a tick is raised |

| nodes | | late reports | excused | stops failed | stop p50, ms | lifts, % | takeovers | cores |
|---|---|---|---|---|---|---|---|---|
| 80 | before | 0 | 0 | 6 of 231 | 12.6 | 99.8 | 38 | 21.0 |
| 80 | the first four changes | 0 | 0 | 0 | 4.4 | 100 | 0 | 11.7 |
| 80 | all five | 0 | 0 | 0 | 5.4 | 100 | 0 | 13.7 |
| 120 | before | 32 | 4,560 | 66 of 355 | 13.4 | 88.4 | 335 | 22.0 |
| 200 | the first four | 6, 2 | 16,160, 16,398 | 3, 3 of 735 | 8.2, 9.0 | 85.0, 87.6 | 111, 79 | 26.4, 26.6 |
| 200 | all five | 0, 0 | 958, 1,390 | 5, 237 | 7.2, 8.6 | 99.1, 68.7 | 39, 325 | 28.1, 29.3 |

## Tried with 200 nodes

1db9214 and 7a4413b choose these by environment variables. Two runs each of 7a4413b, on a second machine whose host took
away some processor time. In a third round it took much more, and five of the six options had next to nothing on time.

| option | late reports | stops, % | lifts, % |
|---|---|---|---|
| none | 12, 29 | 85.6, 93.9 | 79.2, 80.9 |
| a sync every third tick while short of cores | 11, 54 | 92.8, 98.5 | 84.6, 93.4 |
| changing core | 7, 11 | 98.4, 94.3 | 96.8, 96.3 |
| raising a thread whose tick is 8 ms late | 2, 0 | 86.1, 91.2 | 94.2, 96.5 |

Raising keeps reports on time but competes with stops, so it comes second, at 12 ms. Rarer syncs added nothing clear to
either, and were dropped.

Wrong guesses: that the 400 log threads at nice -15 misled the kernel's balancing (without them, as many reports were
late), and that snapshots four times rarer would help. With those, all nodes ran out of segments in the same second and
rewrote their checkpoints, and nothing was on time for 3 s. The disk did 16 flushes a second meanwhile. We think that
raised threads starved the kernel's own, so a stop whose sync is overdue no longer raises any. That is not proven.

## Left as it is

- 200 nodes on one disk need about 4 cores more than on tmpfs, which leaves too few. About a quarter of the 50 ms messages fail, and
  one of the last two runs delivered nothing in its last 2 s. We have not traced that. Another run, with the same options at
  7a4413b, had 48 late reports; those that we saw came in the first second of load.
- With every sync at 10 ms, half of all stops to a zone are still confirmed late (42 of 81; 53 before).
- The simulator syncs each shard apart, so it shows neither the shared frames nor a stop that passes one.
