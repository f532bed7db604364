# Plain messages at the sender

## The problem

The peak took 22 cores where a bare probe of the same shape takes 5, and with its gateways it did not fit 32. [The last attempt](flat-data-path.md) cut a fifth of the protocol's instructions and gained 4%. A prototype then gave plain messages a lane of their own, and gained 24%. This entry has that prototype's figures, and what became of its sending half. [The receiving half](plain-stream-receiving.md) has its own.

**The product settles by cursors, but does not keep messages as bytes.** What that leaves is [below](#not-built-and-what-it-leaves).

## The prototype

It was 820 lines on 9d3b4184, built with fat LTO. Variants ran at the same time on a tenth of the peak, on ten Xeon cores, two to four times. Ratios mostly repeated within 1%.

Two shards had one stream of bytes each way, for all ordinary priorities. A send was one record, copied to the log and to that stream. The receiver ran it from the frame. One logged cursor at each end stood for admitting, deciding and settling, and followers left payloads in the log.

| µs a message, by `perf` on 40 nodes | before | with gateways | with the lane |
|---|---|---|---|
| work that the scenario asks for | 5.1 | 5.1 | 5.1 |
| the drill: load, records, injected delay, stall probes | 4.4 | 6.0 | 4.0 |
| the kernel's sending and receiving | 4.7 | 5.5 | 4.4 |
| link and cipher | 2.0 | 2.3 | 1.9 |
| disk and snapshots | 3.3 | 3.1 | 2.4 |
| sleeping, timers, page faults, side threads | 3.3 | 3.9 | 3.2 |
| I/O shell | 2.3 | 2.7 | 2.2 |
| turns: codec, saving, guards | 2.0 | 2.2 | 1.6 |
| leader: admission, dispatch, timers | 4.5 | 4.9 | 0.8 |
| leader: logging turns | 5.0 | 5.5 | 1.4 |
| leader: frames and receipts | 4.7 | 4.8 | 1.4 |
| groups, brakes | 0.6 | 1.1 | 0.5 |
| followers applying | 2.6 | 2.7 | 0.8 |
| replication, envelopes | 3.4 | 3.6 | 2.5 |
| walks over components, commits | 3.1 | 3.4 | 2.6 |
| allocator | 2.1 | 2.2 | 1.2 |
| clients' and gateways' threads | 0.7 | 4.4 | 0.7 |
| **all** | **53.6** | **63.4** | **36.7** |

The probe took 12.0 to 12.8 beside it. A message had 1.6 system calls, 1.0 datagrams in 0.49 envelopes, 1.5 frames, 0.17 wake-ups and 0.09 entries. A fit over six rates gave 101 µs for a tick, 34 for an envelope, 139 for an entry and 19.5 for a message. Those terms correlate, so their split is rough. A stop cost 9.0 ms, a lift 1.9, a small group 3.3 and a member of a wide one 0.59.

| by itself | processor time | breaks |
|---|---|---|
| the lane | −24% | see below |
| the lane and plain timers | −31% | |
| a profile-guided build | −18% | nothing |
| sends and receipts not logged | −9% | takeovers |
| all payloads 32 bytes | −7% | |
| no injected delay | −4% | |
| no stall probes | −3% | the checker's excuses |
| planning followers apply nothing | −3% | takeovers |
| no standby timer, job guard or read-back | −2% | hung handlers |
| an MTU of 9,000, so 42% fewer datagrams | −1% | |
| pinned I/O threads | −1% | |
| ticks of 13 ms | −1% | up to 2% of 50 ms messages |
| skipping idle shards and components | −0.2% | |
| one trip, not two | +2% | |
| no boost thread | +3% | up to half of stops |
| lingering twice as long | +9% | |
| feeding one follower at each tick | +15% | |

Doubling the tick and all deadlines gained nothing, and tripled the wake-ups. The lane, its timers, skipping and the profile gave 42% together, and 37% with gateways. With those and no probes, 100 nodes carried 199,700 a second on 5.4 to 5.9 cores, where the unchanged build carried 89,000 to 116,000 on 8.7.

**Its failures.** A takeover lost messages. Nothing was undone or in a snapshot, memory had no bound, and a silent receiver was never reported. A calm tenth had 2 to 8 violations, and those that were read were of order between the lanes. On 100 nodes there were hundreds to thousands, 0.5% to 1.6% of the 50 ms messages failed, and once a node panicked.

## The roofline

The rest was measured on an AMD EPYC virtual machine that others kept at a load of 40 to 130. These are the sending end's shares of all samples, in a real tenth at fe1b7cda.

| | % |
|---|---|
| checking a send, its outbox and its flight | 2.2 |
| publishing, making frames, checks | 3.2 |
| reading receipts, settling | 3.0 |
| followers' outboxes | 1.0, and 1.8 in a later profile |
| making receipts, decoding both kinds of frame, intake | 2.6 |
| **all** | **12 to 13** |

So a sending end that cost nothing would save 13%, and one like the prototype's about 8%. The allocator had about 4%, partly within those, and the store's own code 3%.

A message has nearly a frame of its own each way, so nothing is shared within a stream. What it pays for is cold memory. Reading one receipt waited in turn for an index, a row of nine lines, a flight and a payload's count. Reading and writing numbers had 7% of the protocol's instructions, and 0.7% of all the time.

## What changed

No format changed, and there is no second path.

1. **A success in order only moves cursors.** The flight is dropped at once, and the outbox moves on in one pass. What only stragglers need is behind one pointer.
2. **A step reads its receipts together,** and fetches all rows, then all flights, then all payloads. Followers do likewise for the changes that settle.
3. **A stream's next check is one number** in a list that each tick reads, and its last receipt calls it off. Before, stale checks left a heap one by one, and each found its stream cold. Reports are booked in a ring, not a tree.
4. **The allocator shelves blocks up to 16 KiB,** and gets fresh ones by mimalloc's plain call. The aligned call, which the crate always makes, had 1.8% of all samples.
5. **A node that wakes reads its large structures through,** about 80 KB, and fetches the tops of its allocator's shelves. The store does so for its queues, and a follower for each entry.
6. A receipt's one run lies in the frame, a link's queue starts at the size of its last envelope, and neighbours' streams share a line of the index.

## What it gained

The nodes' processor time for each message on time, new over old, with both builds running at once for 6 or 8 s. Every pair that was run for this figure is listed. **The machine was never quiet.** Above a load of about 60, both builds shed 25% to 85% of a tenth, and those pairs mostly compare refusing.

| a tenth of the peak | at a load of 47 to 56 | at 79 to 136 |
|---|---|---|
| steps 1, 2 and 4, and the store's queues | 0.92, 0.95 | 0.98, 0.91, 0.78 |
| step 5's structures and shelves, by themselves | 0.97, 0.98, 0.98 | |
| all but the index, against fe1b7cda | | 0.93, 0.92, 1.00, 0.99, 0.95 |
| all, with plain messages and timers at the receiver in both builds | | 0.93, 0.97, 0.99, 0.94, 0.94, 0.90 |
| the same with gateways | | 0.94, 0.90, 0.97, 0.93, 0.91 |

Steps 1 to 4 and 6 were not timed one by one, since each is below that noise. The last two builds also ran these, at a load of 70 to 123. A small node took up to 7 MB more.

| | new over old |
|---|---|
| Zipf 1.6 | 1.01, 0.99 |
| payloads of 4 to 60 KB | 1.00, 0.90 |
| half held for 300 ms | 0.96, 0.95 |
| groups of four | 1.01, 1.08, 1.05, 0.94, 0.94, 0.96 |
| `plain` at 100,000 a second | 1.16, 0.84, 0.96 |
| at 300,000, where both collapsed | 0.88, 1.34 |

In the simulator under callgrind, for one message or member, before and after. The last four are six nodes with one kind of traffic.

| | instructions | misses | allocations |
|---|---|---|---|
| `peak` | 49,950, 48,510 | 332, 321 | 14.5, 13.3 |
| `plain` | 21,580, 20,720 | 79, 76 | 4.7, 4.7 |
| Zipf 1.6 | 30,390, 29,400 | 140, 132 | 8.8, 8.7 |
| payloads of 4 to 60 KB | 767,900, 769,200 | 10,830, 10,690 | 62.7, 62.1 |
| half held for 300 ms | 47,170, 46,900 | 222, 215 | 13.2, 13.3 |
| groups of four | 425,200, 426,000 | 913, 890 | 118.8, 117.1 |

Both builds had frame pointers. The counts hardly move, since a line that is fetched early still counts as a miss. One native run of the whole peak in the simulator, side by side, had 566 samples for 746 in receipts, 549 for 645 in frames and 543 for 733 in posting. But it had 323 for 228 in making receipts and 680 for 599 in decoding, and 10,869 for 11,052 in the whole protocol. The simulator does not read structures through.

## What did not help

| tried | result |
|---|---|
| Prefetch instructions for the structures of step 5 | 0.4% and 0.7% in the two calmer pairs, as [before](flat-data-path.md#what-did-not-help). We had concluded then that those lines were not the cost. But the dearest instructions were still the loads of those very fields, so the processor seems to drop most of a burst of 1,200 hints. Plain loads gained 1.6% to 3.0%. |
| Also the stack, 20 links' rows | within the noise of 1% |
| Reading through only after a sleep of 2 ms | With groups alone it fell from 1.8% of the I/O threads' samples to 0.4%, and the rest rose by as much. One crowded tenth had 2% fewer samples. |
| 72 MiB of heap in huge pages, not 20 | 2% to 7% after 3 s of warm-up, and 0.7% after 14 s. It only spared the page faults of a heap that was still growing. |

## Not built, and what it leaves

These are estimates from the profile.

- **One record for the log and the frames.** All coding of messages has about 0.5%. A broadcast's letters share one payload, so a record would need a second form for those, and fixed widths add 4 to 7 bytes to each message.
- **Followers that keep slices of entries,** about 0.5%. One waiting message would keep an entry of 60 KB alive, so survivors must be copied out, and at a bound that a stop can wait for, a third of the peak's bulk survives.
- **An outbox that is only a tape of bytes,** 2% to 3% with the leader's share. A failure must find its message on every replica, a provisional turn's sends are numbered only when they count, and successes behind a held message must be remembered, or a new leader reports them `Unconfirmed`. Each needs an index, or the old outbox beside the tape.
- **Flights that are made only when something goes wrong,** about 2%. Windows, pacing, echoes, predecessors, room and the report book would each exist twice.

The last two are most of what separates this from the prototype. Both are a second path, and side paths had bred most of the recent bugs.

What is left is the kernel: sending has 10% of a tenth with gateways, sleeping and waking 9%, and receiving 2%. Nearly every tick sends each node of the zone an envelope, for messages that have no tick to spare.

## Seeds

Reading receipts a little later shifts simulated runs, and on the way three tests failed once each on their fixed seeds. They pass on later commits, but no cause was mended. One was a client's group that missed its votes, which was not traced. The other two scenarios also fail without these changes. At 20% loss, 2 of 60 seeds broke a promise before and 2 after. With large payloads on a narrow link, 3 of 80 had a late stop before and 5 after.
