# The flat data path

Leaders, frames and followers cost 24 µs a message where a probe of the same shape costs 2, and the peak with gateways no longer fitted 32 cores. The aim was half the protocol's instructions and cache misses on `peak`, and three times the rate on `plain`. **Neither was reached.** With all the other changes of that time, instructions on `peak` fell by a fifth and misses by a tenth, and a real tenth takes about 4% less. This entry has what each step gained, and why the rest is not where we looked for it.

## How it was measured

The machine was shared, at a load of 30 to 140, and has no hardware counters. So there were three instruments, and they disagree.

- **Counts.** [`bench/cost.py`](../bench/cost.py) runs a tenth of the peak in the simulator under callgrind, with a cache of 1 MiB that the nodes take turns in. It takes about 90 s, and two runs of one binary agreed to one instruction in 50,000. An earlier try had given callgrind up as too slow. Half a simulated second is enough, and the comparison of replicas must be off, since it alone took a seventh of the instructions.
- **The whole peak in the simulator**, natively, with `perf`. Its 200 nodes push each other out of every cache, and the code stays warm, which should be most like a full machine. Runs side by side differ by up to 9%.
- **A real tenth**, with `perf`, two builds side by side.

Callgrind's counts of calls include the warm-up, whatever it is told to zero. Our first figure was therefore 49 allocations a message, for 16.

## Where the time was

Of all samples in a real tenth: the kernel 23%, the leader's step 13%, handlers 13%, frames and followers 12%, logging turns 6.5%, the link 4.6%, the disk 4%. No function of the protocol had over 1.4%. The hottest line compared two stream keys, which is where a hash table's row is first touched. Hash tables had 6.6% in all.

A message had nearly a frame of its own in each direction: 43,500 messages took 28,200 `Submit`s and 25,700 receipts. Each receipt then became a change in the sender's log, which three replicas applied.

## What each step gained

For one message of `peak`. Other work landed between the steps, and is in these figures. Only the first row has the simulator's checks of invariants, about 850 instructions and 8 misses.

| step | instructions | misses | in hash tables | allocations |
|---|---|---|---|---|
| before | 53,700 | 310 | 3,090 | 16.3 |
| 1. Frames gather, successes settle as one, streams are indexed | 49,000 | 300 | 1,280 | |
| 2. Own reader, followers walk entries in place, a link's queue becomes its envelope | 42,600 | 291 | 1,060 | |
| 3. Changes are encoded as they are logged; with the new schedule | 42,500 | 285 | 650 | |
| 4. Lingering links are left alone, and a frame's rows are fetched together | 42,900 | 255 | 630 | 12.8 |
| 5. A window's items are changed in runs; with the new groups | 43,500 | 258 | 640 | 13.0 |
| at 6f12ee8, with the new admission, pacing and executor | 43,100 | 271 | 650 | 12.4 |

For `plain`, instructions went from 23,200 to 19,700 after step 3, 20,200 after step 4 and 19,700 after step 5. Misses went from 113 to 96. At 6f12ee8 it has 18,500 instructions and 72 misses.

1. **Gathering** ([`stream/gathering.rs`](../crates/proto/src/stream/gathering.rs)). Lazy frames already lingered on their link, which saves packets but no frame. Now a busy shard spends three quarters of that time, and at most eight ticks, before the frame is made. `Submit`s fell by 19% and receipts by 20%. We had hoped for half, but control messages have no tick to spare. The price is latency that nobody was promised: the median of bulk went from 62 ms to 101, and of normal from 44 to 52. Its first form failed a burst whose stream was limited by its window, because the sender judges a jam by the pace of receipts. Such a priority now rests from gathering.
2. **The reader** ([`codec/reader.rs`](../crates/base/src/codec/reader.rs)) reads postcard's bytes, so nothing stored changed. A bad number sets a flag and counts as zero, which lets the compiler drop an error path from every field. Writing numbers fell from 3,950 instructions to 1,640, only by testing for one byte first where the type is nearly always small.
3. **The open entry** ([`leader/log/open_entry.rs`](../crates/proto/src/leader/log/open_entry.rs)) holds bytes and a few gaps. An item that its own entry replaces needs no way back, so a delivered message is freed while it is warm. On `plain`, `Arc::make_mut` had 5% of the nodes' time, since it takes a locked instruction on a cold line to learn that nobody shares it. `Blob` now uses `triomphe`, which only reads. Some of that time seems to have moved to the next read of the same line.
4. **Lingering links.** Every flush looked at each link with a lazy frame. That only shows at full size, where it was the dearest line, at under 2% of the protocol.

After step 3, the whole peak in the simulator took 29.2 µs of protocol a message against 32.6 with huge pages, and 38.4 against 45.6 without. **The real tenth hardly moved:** 100,400 samples against 102,800. Its followers fell from 4.9% to 4.0% and its frames from 12.3% to 11.1%, and logging turns rose from 6.5% to 7.1%.

At 6f12ee8, three pairs side by side at a load of 80 gave the I/O threads 29,541, 30,634 and 31,446 samples for 30,684, 31,761 and 32,738, each sorted by size. That includes everything else that changed meanwhile.

On real `plain` at 350,000 a second, three rounds side by side at a load of 77, the nodes' I/O threads had these samples. Every build lost messages, so the figures are rough.

| | samples | thousands on time a second |
|---|---|---|
| 0.3.0, with fat LTO | 6,017, 7,491, 7,556 | 173, 308, 349 |
| before, with thin LTO and frame pointers | 7,884, 9,252, 9,268 | 230, 315, 314 |
| after step 5, likewise | 8,231, 9,207, 9,455 | 344, 216, 333 |

At 700,000 a second, which is past what those nodes could carry, 0.3.0 had 586,000 and 631,000 on time. In runs between them, 8474889 had 511,000 and 573,000, and broke admission 22,014 and 49,473 times. The cause of that was not traced here.

## What did not help

| tried | result |
|---|---|
| Fetching the node's, shards' and leaders' structures at each tick, and 48 rows of each table | Simulator: 30.1 µs for 30.2. Real tenth: 2.42 cores for 2.44. |
| And both ends of each stream's rings | Simulator: 26.8, 25.5 and 27.8 µs for 30.2, 28.2 and 29.0. Real tenth: 2.39 cores for 2.44, with 1.3% of the samples in the fetching itself. It walks idle streams at every tick, so it was left out until a full machine shows the gain. |
| Shelves of 8,184 small blocks in the allocator, not 504, with a follower's actors fetched before their states | `plain`: 8,274, 9,287 and 9,884 samples for 8,231, 9,207 and 9,455. |
| Letting frames linger half as long again, for fewer datagrams | Simulated tenth: 0.92 datagrams a message for 0.94, and 21 repeats for 13. At 1.75 times as long, 0.93 and 114 repeats. About two datagrams in five are further pieces of an envelope. |
| One address layout for all processes, so that they share the branch predictor | 2.23 and 2.06 cores for 2.26 and 2.09. |

## Not built, and why

These gains are estimates from the profile.

- **Payloads as slices of their entry or envelope**, about 1% of the whole. A message that waits would keep a whole entry alive, up to 600 times its size, and copying the survivors out needs a sweep that can hold up a stop. Handlers therefore still run from one copy of the received bytes.
- **One record for a stream's inbox, outbox, flow and intake.** Two are replicated and undone, and two are dropped with the term or belong to a client. Fetching the four rows at once overlaps the same misses.
- **One encoding of a message for both log and frame.** It would save about 300 instructions, and needs a new change in the log.
- **Encrypting straight from the entry**, about 0.3%. Slicing and the simulator take an envelope as one run of bytes.
- **Followers that keep only the log.** Applying is now 4% of the whole, and a follower must still do it to make its own snapshots. The time of such a takeover was not measured.

## What is left

The cost has no centre. After step 4 the dearest function has 2,000 of 42,900 instructions, and the dearest source of misses has 10 of 255. The probe lacks admission, rules, groups, retries, snapshots and failover, and none of those alone explains the gap. A tick carries only 20 messages, which share its fixed part and find each of their records cold. Cutting a fifth of the instructions moved real time by about 2%, so the next attempt should count lines of code and data for each tick, and needs a profile from a full, quiet machine.
