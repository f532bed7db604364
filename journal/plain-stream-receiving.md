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

| `plain` | plain | instructions | fetches | misses | allocations |
|---|---|---|---|---|---|
| fe1b7cda | | 20,910 | 354 | 79 | 4.7 |
| 1. | 82% | 14,210 | 57 | 53 | 3.5 |
| 2. | 92% | 14,000 | 40 | 51 | 3.2 |

The plain share includes the warm-up.

## Wrong guesses

- **That lazy frames are read at the tick, and so run in the step that reads them.** In the simulator 18% of the peak's messages came in other steps, and 26% more were admitted only because a frame came while their job was out. Counting the fallbacks by their cause showed that in one run.
- **That a message which is admitted late can keep the promise that it would have had.** On a node that keeps losing its core, 24 of 10,034 were then accepted and missed. Its sender has heard nothing, so a running message is now promised only what the time that is left allows, and a waiting one is judged afresh.

## Limits

A shard with several planning workers, or with a long turn in the last minute, has no plain messages: each would need its actor's home. Nor has an actor whose state is over 4 KiB, since its save must be booked.
