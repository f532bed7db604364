# The cost of a message on a busy node

## The problem

`plain` did not degrade past saturation: it collapsed, to 2% on time or less. And a message cost 7 to 8 µs of CPU across three nodes and a client.

The profile was flat and mostly cache misses. The largest items were the allocator (7% of all samples), the journal's copy of an actor's row (4%), filling a batch (4%) and `memmove` (3%).

## Method

Drills of 4 s after 1 s of warm-up, on 32-core AMD EPYC virtual machines, with encryption and syncs to the machine's disk. Every run is listed. Runs on the build machine, at a load of 30 to 60, varied from 0.2% to 100% on time for one binary, so they served only for profiles. The changes below were therefore measured together, not one by one.

## Less work

- A follower patches a state in place, and keeps no undo for an entry that is committed before it is applied. It waits up to 192 KiB for that.
- A seat is found by index, not by search. A batch's turns share their buffers. The agenda's table holds pointers.
- A deadline becomes an alarm only if its message outlives a tick.
- An entry is no longer sealed for the size of messages that its next change takes out of it.
- A shard compacts at most once a second. The price is up to a second more of log to replay.
- A sender indexes a stream's channels only when another stream asks. The intake looks at its first batch alone, where it used to scan all of them for each message.
- No 128-bit division in a timeline.

## No collapse

There were three causes.

1. Admission planned 0.9 µs a turn, the worker's share, but the node's own thread needs more. So it accepted until every message waited out its deadline. The *tempo* (now the stretch in `leader/schedule/speed.rs`) learns the difference from full batches that follow each other.
2. Each `DeadlineTooShort` named another `shortest`, so no two refusals shared a record, and refusing cost about as much as delivering. The figure is now rounded up.
3. A sender that had fallen behind sent messages with no time left. For 300 ms after such a refusal, it now refuses ordinary ones that have less than half their deadline, and less than two ticks, to go.

## Before and after

Alternating runs. The two commits differ in other changes to the protocol too.

| | cda7ad5 | after | after, with huge pages |
|---|---|---|---|
| `plain` at 500,000/s: on time, % | 79.6, 4.8, 38.9 | 100, 99.3, 100 | 100, 100, 100 |
| on time a second per core, thousands | 97, 10, 42 | 193, 163, 175 | 203, 180, 186 |
| largest node, MB | 113, 182, 120 | 68, 69, 72 | 130, 138, 138 |
| `plain` at 1,000,000/s: on time, % | 1.95, 0.02, 0.02 | 56.8, 49.9, 57.8 | 62.8, 60.5, 59.7 |
| on time a second per core, thousands | 7, 0, 0 | 145, 127, 145 | 159, 151, 146 |
| missed, of 4 million | 134,920, 17,169, 5,243 | 4,577, 488, 2,877 | 8,355, 2,537, 454 |
| `peak-dense`: stops on time, % | not run | 88.9, 48.6, 50.0 | 68.1, 63.9, 76.4 |
| cores | | 13.0, 14.8, 15.0 | 14.1, 13.7, 13.7 |
| `late_report` violations | | 862, 7,372, 34,228 | 6,469, 7,903, 314 |

In the same runs, for 3 s each, [`bench/peers`](../bench/peers/README.md) gave:

| peer | offered a second | on time, % | per core |
|---|---|---|---|
| Valkey | 200,000 | 0, 0, 0 | 0 |
| Valkey | 100,000 | 99.99, 57.5, 91.5 | 37,354, 19,592, 33,222 |
| JetStream in memory | 50,000 | 99.95, 99.84, 99.91 | 5,207, 4,992, 5,364 |
| JetStream, synced | 5,000 | 99.79, 100, 100 | 867, 872, 858 |

Valkey held no rate in all three runs, and lower ones were not tried, so this does not give its best figure.

## What lost

These three were measured on a host that withheld much CPU time, and compare only with each other. Figures are % on time.

| | 1,000,000/s | 600,000/s | thousands per core at 600,000/s |
|---|---|---|---|
| batches of 1,024 on a worker (4ea24b5), thin LTO | 36, 50, 24 | | |
| the same, fat LTO and one codegen unit | 52, 44, 25 | 88, 88, 62 | 135, 141, 98 |
| batches of 300 on the node's thread, fat LTO | 49, 38, 23 | 98, 90, 81 | 185, 162, 134 |

- **Larger batches.** The guess was that hot actors would share more saves. But each message and state then crosses between caches twice. Batches are 256 turns again, and tiny ones stay on the node's thread, which reads its sockets between them. At 1,000,000/s that was slightly worse.
- **Fat LTO** showed no gain beyond the noise.
- **Huge pages** save 5 to 10% on `plain`, but add 60 to 90 MB to a node.
- **Never returning memory to the system** made no difference in two pairs of simulated runs.

## What is left

Neither `plain` nor `peak-dense` meets its target.

A node reads, admits, logs and follows on one thread, and `plain`'s hottest leader uses about a whole core. Following on another thread is the obvious next step. A turn also copies its actor's whole state to a new allocation, where the leader could patch it as followers do.

`peak-dense` overloads its nodes, and then reports come late, which breaks a promise. The cause was not traced. A quarter of it in the simulator delivers everything, and takes 11 µs of CPU a message with no sockets, disks or handler work, mostly in copying and allocation. Admission's new estimate needs full batches of 256 turns, which handlers of 10 µs do not make, so it does little for that mix.
