# What a turn costs, and what a refusal costs

The correctness work for 0.4.0 made `peak` at least a quarter dearer. This is the search along a turn's path: saving, timers, owed work, rules and encoding. The expected causes were small, and the real ones were cache misses in code that does almost nothing.

## How it was measured

All figures are from a tenth of the peak (20 nodes, 40,000 messages a second) on a shared 32-core machine at a load of 60 to 150. One binary took from 2.3 to 3.1 cores there, so the report's `cores` cannot show a gain of 1%.

- **Samples by source line.** `perf record`, with each address put down to its innermost line in this project. A whole run had 83,300 samples at 0.3.0 and 99,600 before this work. Start-up zeroes pages for a tenth of that, so later counts use the middle of a run.
- **Two variants in one process.** A scratch build hashes the clock's 50 ms slot, and each bit of the hash switches one variant on. Samples are then compared slot by slot. Both sides have the same neighbours, and three runs of 30 s give a standard error of 0.4% for five variants at once.
- **Counting instructions was given up.** Callgrind had not finished four simulated seconds after 100 s, and a miss is one instruction anyway.

## The wrong guess

Reading each state back, fingerprints and the walk before encoding were the first suspects. Together they have about 300 samples, 0.3%. A type's shape cannot prove the round trip in any case, since a `try_from` or a hand-written `Deserialize` may reject any value. What is as sure is to skip bytes that have been read before, so a turn that leaves the state alone now has no read-back. No turn of `peak` does that, and the gain for other programs was not measured.

## What helped

Each pair is from two different runs and builds, so it is rough. The second run had 106,800 samples.

| change | before | after | of the whole |
|---|---|---|---|
| A shard's first 512 timers lie in one table, not behind a bucket and an `Arc` each | 661 | 240 | 0.4% |
| A commit visits the five tables that plain traffic changes, and all forty only when needed; the shard's time lies in the state | 1,147 | 674 | 0.5% |
| The adopted program lies in the state. Every replica compares it in every step | 489 | 132 | 0.4% |
| The ledger keeps its first timer's time beside the tree | 378 | 229 | 0.15% |
| One bit says that no rule names a kind | 201 | 40 | 0.15% |
| A roomy disk is measured once a second, or after 4 MiB, and not ten times a second | 0.5% | under 0.2% | at least 0.3% |

**Numbers are written without a loop** (`codec/writer.rs`). A message of ten numbers takes 30 ns when warm, against postcard's 46. Slot by slot it saves 1.2% ± 0.5 of the I/O thread's time outside the kernel. Users' types keep postcard's writer. Decoding was left alone, and has about as much to give.

## What did not

Slot by slot, as a share of the I/O thread's time outside the kernel. Negative is a gain.

| variant | change |
|---|---|
| prefetch the host and each replica's fields at the start of a step | +0.4% ± 0.4 |
| prefetch the leader and the state's tables | +0.1% ± 0.4 |
| prefetch each stream's epochs before admitting | +0.1% ± 0.4 |
| shelve blocks of up to 32 KiB in the allocator, not 2 | −0.2% ± 0.4 |
| prefetch only a block's first 192 bytes | −0.2% ± 0.6 |
| prefetch no block at all | +1.1% ± 0.6 |

Within postcard's writer, copying short numbers byte by byte took 44 ns against 43, and 82 ns out of line. Special cases for two and three bytes took 49.

## Why shedding frees so little

A machine that shed two thirds of the peak still used nearly all its cores, which looked like a dear refusal. It is not. With shedding forced on or off:

| | messages on time a second | cores |
|---|---|---|
| all traffic | 39,800 | 2.52 |
| bulk and normal all shed | 18,700 | 1.83 |
| bulk and normal never offered | 18,700 | 1.73 |
| no plain message at all, in a later run | 780 | 0.91 |

So a shed send costs about 5 µs, with the program's own work to make it and to record its report, against 37 µs for a delivered one. What shedding cannot free is the cost of being awake: a third of the whole is there with 2% of the messages, and over half of that is in the kernel. Control traffic then keeps nearly as many timers, batches, entries and datagrams as all traffic does. A send that the receiver refuses, or that a batch of one turn makes, still goes through the log, and was not measured apart.

## What is left

After the first five changes, side by side with 0.3.0 and with the same flags, the tenth took 2.29 cores against 1.92. Of those 19%, new background threads were 3.6: each wake-up of a thread costs about 60 µs here, and the drill's own stall watcher wakes 50 times a second in each node. The I/O thread had 12% more cycles and 6% more datagrams. Timers and owed work were still about 1%. No other line stood out.

With all of them, and the new admission, it took 2.60 cores against 2.24 at a load of 90, or 16% more. That run had no more cycles than 0.3.0, and the I/O thread still had 14% more samples. So the path of a turn is not back at 0.3.0's cost: timers and owed work have about 1% of all samples, and payloads' checks 0.5%. The flat path, in which a message is encoded once and handled where it lies, was not tried.
