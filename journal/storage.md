# The log on disk

## The problem

A stop counts only once it is synced on two nodes, so one sync sits on every stop's path. The same disk takes up to 100 MB/s of planning entries and snapshots of hundreds of MB. The protocol tolerates a disk that is old, but not one that returns a state the shard never had.

## Layout

| Option | Why it was or was not chosen |
|---|---|
| A log for each shard | Three syncs where one would do, for each pool. Not built. |
| One ordered chain of segments, with snapshots as records | Compaction, installs, truncation and carried-forward records all interact through the order of the chain. Damage in the middle can pair a new snapshot with old meta. Reusing a segment needs a rename and a directory sync. Not built. |
| A checkpoint for each shard, and unordered segments for each pool | Chosen. |

A checkpoint is the whole shard after write number *s*, so compacting, installing, carrying an idle shard forward and making a recovered state durable are one operation. Records name their checkpoint's random lineage, which is why a segment can be reused without touching it first. The price is that a shard's first write waits for its first checkpoint (2 to 5 ms below), and that a start rewrites the entries after each snapshot.

The first draft did not count an install as a write. A copy of a live directory could then read the checkpoint from before an install and replay the records from after it. An install now takes a serial and leaves no record, so that replay stops.

## Measurements

`cargo run --release -p tidegate-store --example latency -- DIR RATE SNAPSHOT` times a 300-byte equipment write every 2 ms for 5 s, from submission to the callback. Meanwhile the planning pool takes RATE MB/s and one snapshot of SNAPSHOT MB a second. The machine was a shared 32-core AMD EPYC virtual machine with ext4 on virtio (write-back cache, no FUA), with builds running beside it. Each cell lists its runs, in ms.

### How to sync

| Load | | `O_DIRECT`, `fdatasync` | `O_DIRECT`, `O_DSYNC` (97a3244) | buffered, `fdatasync` |
|---|---|---|---|---|
| 3 MB/s | p50 | 0.39, 0.30, 0.32 | 0.32, 0.32, 0.31 | 0.36, 0.32, 0.35 |
| | p99 | 0.68, 0.65, 0.64 | 0.66, 0.62, 0.61 | 0.70, 0.58, 0.64 |
| | max | 6.6, 5.0, 9.9 | 7.7, 7.0, 6.5 | 7.6, 1.5, 1.1 |
| 100 MB/s | p50 | 0.45, 0.51, 0.40 | 0.45, 0.51 | 0.53, 0.43, 0.36 |
| | p99 | 0.79, 0.80, 0.68 | 0.80, 0.76 | 1.24, 0.68, 0.63 |
| 20 stores at 3 MB/s, the median one | p50 | 0.48, 0.46 | 0.44, 0.49 | 0.49, 0.57 |
| | p99 | 2.1, 1.9 | 2.2, 2.3 | 2.3, 2.9 |

The buffered column is the first with the flag removed. The expectation was that direct writes would win clearly and `O_DSYNC` slightly. Neither did: the runs differ more than the options. `fdatasync` stayed because drills can put faults between a write and a separate sync. `O_DIRECT` stayed for its small edge with 20 stores on one disk. Removing it is a one-line change if a file system refuses it. A device with FUA might favour `O_DSYNC`; none was available.

On tmpfs the p50 is 0.07 ms and the p99 0.15 ms. Opening an empty directory takes 4 ms there, and 7 to 12 ms on ext4.

### Pacing snapshots

With a 300 MB snapshot each second:

| The snapshot is synced | p99 | max |
|---|---|---|
| once, at the end | 0.80, 0.70 | 83, 83 |
| every 1 MiB (chosen) | 0.91, 0.78 | 11, 15 |
| every 256 KiB | 0.67, 0.63 | 29, 24 |

Separate threads alone do not protect a stop: its sync waits while the device flushes the snapshot. Smaller pieces did not remove the remaining stalls. Their cause was not isolated; removing the previous 300 MB file is a suspect.

## Do the crash tests have teeth?

The log has no threads of its own, so the tests run it on a simulated disk that fails at a random call, and then keeps any subset of the unsynced sectors and directory changes. 20,000 seeds pass, with and without corruption; the default is 600.

Thirteen safeguards were removed one at a time, and the default seeds run:

- Twelve made the tests fail: the frame checksum; the syncs of a draft, of its rename, of a frame, of a new segment's name (two places) and of an erased checkpoint; freeing a segment one record early; the new lineage; the lineage comparison; and holding a shard during an install (two places).
- One survived: the directory sync at the start of recovery. It matters only if a kill, a partial recovery and a power cut follow each other at exact points. It stays, on the argument alone.

## Two writers, one failure

Once the I/O thread could sync too, the log's thread still reported a failed write only after it had unlocked the log. A later write could be synced in between, and an acknowledgement stands for all earlier writes. It was found by reading, and never seen in a run. Now a shard whose frame has failed gets no further one, unless that repeats the lost records. [slow-disks.md](slow-disks.md) says why the pools came to share frames.

[bounds.md](bounds.md) says why old entries came to have files of their own, and why a snapshot's pieces now follow the disk's speed.
