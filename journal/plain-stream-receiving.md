# Plain messages at the receiver

## The problem

The peak took 22 cores where a bare probe takes 5. [The last attempt](flat-data-path.md) shortened the general path, left every message on it, and gained 4%. A prototype then showed that code which is not run at all gains most. Its separate lane ran a message from the frame and settled it by a cursor, and saved 24% of the processor time at both ends together, or 31% with plain timers. But it lost messages at a takeover, broke the order between its lane and the others, and refused nothing.

This entry is the receiving half as a product.

## The roofline

In the prototype's profile a message cost 53.6 µs. Admission, dispatch and timers had 4.5 of them, and logging turns had 5.0, of which about a third is for sends. The lane left 0.8 and 1.4. So the receiving end can save about 6 µs, or 11%, and only if it tests nothing.

In instructions, a message of `peak` cost the protocol 48,400. Judging, scheduling, taking, removing and deciding it had about 9,000. What must stay is vetting, one test of time, and a row in the batch: about 1,500.

## Options

| option | |
|---|---|
| A second lane, with an order between the lanes | The prototype. Each promise would need a second mechanism: order, fences, epochs, quotas, receipts and snapshots. Not built again. |
| Run from the intake, and leave there what did not count | Not built. A stop would find its sender's running message on no schedule, and supersede it for nothing. A crash would have no item to blame. |
| **Put off the bookkeeping, and catch up when anything could tell** | Chosen. There is one stream and one fallback, which makes the state that the general path would have had. Failures, hangs, stops and groups then need no new code. |

No format changed. The change that turned away a stream's next messages already moved its end with one status, so it is now `Answer`, and also carries `Delivered`. The argument for safety heads [`execute/plain.rs`](../crates/proto/src/leader/execute/plain.rs).

## What each step gained

[`bench/cost.py`](../bench/cost.py), for one message, on all replicas and the sender. Fetches are lines of code that were not in the first cache.

| `peak` | plain | instructions | fetches | misses | allocations |
|---|---|---|---|---|---|
| fe1b7cda | | 48,360 | 1,363 | 331 | 14.5 |
| 1. Plain within one step | 38% | 45,520 | 1,199 | 310 | 14.3 |
| 2. Plain messages may wait for the tick, or for the batch that is out | 92% | 41,890 | 1,125 | 300 | 13.7 |
| 3. Plain timers | 92% | 41,190 | 1,064 | 275 | 13.6 |
| 4. A patch and its way back in one pass, one division for a timeline, and idle checks skipped | 92% | 40,200 | 1,044 | 272 | 13.6 |

| `plain` | plain | instructions | fetches | misses | allocations |
|---|---|---|---|---|---|
| fe1b7cda | | 20,910 | 354 | 79 | 4.7 |
| 1. | 82% | 14,210 | 57 | 53 | 3.5 |
| 2. | 92% | 14,000 | 40 | 51 | 3.2 |
| 3. | 92% | 13,950 | 54 | 51 | 3.2 |
| 4. | 92% | 13,060 | 69 | 50 | 3.2 |

The plain share includes the warm-up. These builds lack the sender's changes of the same time.

Other traffic, which nothing was tuned to, on six simulated nodes:

| instructions for each operation delivered | fe1b7cda | step 4 |
|---|---|---|
| 20,000 a second, to even keys | 28,680 | 21,340 |
| the same, with a Zipf exponent of 2 | 28,490 | 20,850 |
| 300 a second | 205,600 | 199,700 |
| 8 kB each | 194,600 | 183,500 |
| 64 kB each | 3,112,000 | 3,211,000 |
| held for 50 ms | 36,130 | 34,350 |
| groups of four | 372,800 | 382,500 |
| four planning workers | 31,950 | 31,680 |
| turns of 100 µs, at a third of each worker | 33,770 | 32,850 |
| a flood of 500 µs turns | 57,250 | 57,420 |

Two rows are worse by 3%. The large messages' totals differ by 0.6%, for 80 deliveries and 78. The groups' difference is spread over functions that the two builds inline differently, and was not traced further.

Real processes ran side by side on a machine at a load of 90 to 130, so nodes shed, and these are rough.

| thousands on time a second, and cores | fe1b7cda | step 4 |
|---|---|---|
| a tenth of `peak` | 23.1 on 1.94, 19.7 on 1.92, 18.8 on 1.79 | 22.8 on 1.86, 19.3 on 1.83, 18.8 on 1.68 |
| `plain` at 150,000, the two calmest runs | 148 on 1.25, 129 on 1.48 | 145 on 1.05, 144 on 1.28 |
| the other five | 74, 71, 11, 46 and 116 | 68, 70, 11, 47 and 88, on 2% to 6% fewer cores |

## A busy node fell back in chains

On those real nodes only half of `plain` was plain. At first a message with a predecessor on the schedule was admitted, and with it all plain ones, which then were predecessors too. One run had 25,000 such fallbacks for 13,000 plain batches. Now a plain message may follow its predecessor into the same batch. In four runs side by side, 14, 44, 137 and 707 thousand ran at once, against 4, 28, 96 and 701. The simulator's counts did not move.

That build also took fewer arrivals in a step while a batch had left some over. By itself this gave 141, 403 and 71 thousand for 95, 445 and 228, and was dropped.

## Plain timers

The prototype kept one timer for each actor in a slot, and could not cancel it. Here the log has timers as before. Up to half a millisecond of those that ring soon lie in a short list, booked as one sum, and get an item only if they cannot join their tick's batch or do not count. Items run first, so an actor's plain timers become items when another of its timers does.

## Wrong guesses

- **That lazy frames are read at the tick, and so run in the step that reads them.** In the simulator 18% of the peak's messages came in other steps, and 26% more were admitted only because a frame came while their job was out. Counting the fallbacks by their cause showed that in one run.
- **That a message which is admitted late can keep the promise that it would have had.** On a node that keeps losing its core, 24 of 10,034 were then accepted and missed. Its sender has heard nothing, so a running message is now promised only what the time that is left allows, and a waiting one is judged afresh.
- **That every turn which cannot be compiled fails loudly.** A turn that sent a stop looked for its item, found none, and so was undone and run again. Every outcome was right, so no checker saw it. It was found by reading. A fallback that is always correct hides its own needless use, so the tests now count tries.
- **That following a predecessor changed only the order check.** The fallback relied on the queue being short, so that no plain message needs a loan and holds its stream. Behind a released backlog of over 2,048 it did, and the leader panicked. That too was found by reading, and not by 400 seeds of the swarm.

## Not built

- **One row in the inbox for a run.** Pushing and dropping rows costs about 500 instructions a message, and a run at the peak has under two messages.
- **Fewer wake-ups for lifts and groups.** They cost about 2 of the peak's 22 cores. Each is a hop that a window waits for, and patient groups already wait for ticks, so there was no cheap one to remove. None was measured.

What is left has no centre. Taking a message in, filling its batch and logging it cost about 1,300, 1,000 and 2,000 instructions, and no line of them has over 180.

## Limits

The workload `waitlisted-turn-starts-late` broke admission on 14 of 400 seeds before this work and on 21 after step 4, which chance can explain. Both builds lack the later fix for waitlisted turns that have a successor.

A shard with several planning workers, or with a long turn in the last minute, has no plain messages: each would need its actor's home. Nor has an actor whose state is over 4 KiB, since its save must be booked. More than 2 ms of work in one tick goes on the schedule, where deadlines decide.
