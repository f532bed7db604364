# Awaited sends that fell off a cliff

## The problem

At 0.7.0 a send of 64 KB took 10 ms from call to outcome, where an `ask` that echoed it took 2.7. One of 1 MB took 60, and a group of 64 either 8 or 60. JetStream took 3 and 17 ms for those sizes. All four interfaces had the same figures, so none was to blame.

## The cause

A client marks the frame of a send that its program waits for. The leader honoured that for one step, to start the turn, and for one tick, to answer. A payload of over 16 KiB is fetched in later steps, so its turn waited for the tick. And whatever took longer than a tick was answered as if nobody waited, about five ticks later.

The guess was that the transfer was slow. Nothing in it was changed.

| Option | Verdict |
|---|---|
| The party counts as waiting for longer | It moves the cliff, and unbatches all else that the party sends meanwhile. |
| The intake remembers the mark | Built first. It mended 64 KB, but a group of 1,000 still took 70 ms. |
| **The log remembers where each stream's marked messages end** | Chosen. It needs no timer, and that group took 23 ms. |

## Figures

`python/benches/interfaces.py`, in the `checks` profile, with the data on a tmpfs. Three nodes and the client shared four cores of a machine with a load average of 160 to 200. Each cell is one run's median and 99th percentile, in ms. The figures of 0.7.0 are from another machine.

| | 0.7.0 | Rust | Python | C | a running `send` |
|---|---|---|---|---|---|
| an empty message | 0.5 | 0.25, 0.4 | 0.28, 0.5 | 0.25, 2.7 | 0.31, 1.4 |
| 64 KB | 10 | 0.83, 5.8 | 0.92, 2.3 | 0.88, 4.0 | 0.99, 7.0 |
| 1 MB | 60 | 8.7, 54 | 13.9, 63 | 13.7, 64 | 11.9, 60 |
| a group of 2 | 2.4 | 1.2, 17 | 1.0, 18 | 1.7, 17 | 1.1, 16 |
| of 64 | 8 or 60 | 2.1, 100 | 3.5, 66 | 3.7, 70 | 2.8, 62 |
| of 1,000 | 70 | 74, 121 | 40, 86 | 72, 101 | 60, 113 |

## Left

- **The cliff is still there for a few sends in a hundred, and for most groups of 1,000 in that run.** A leader that is short of processor time ignores the mark on purpose, and one trace had that for 10 of 314. A tick that comes between the call and the wait also sends the frame unmarked. Both are [mended below](#every-feature-through-every-interface).
- A new `send` command takes 23 to 31 ms to start and connect.
- The run of `bench/jobs.py` with 1 GB, which timed out, was not traced.

## Every feature through every interface

The benchmark then got questions, ids, topics and stops through C. It compares each answer and record with what was sent, and counts the actors' turns afterwards. **Its trial of stops had been wrong:** it left the first "go safe" unread, and so timed each stop until the command of the one before, at 0.06 ms.

No interface was to blame for a gap: for small messages all six forms had medians within 0.2 ms of each other. The gaps were in the protocol, and there were four. Each has a test in the simulator, which failed without its change.

| gap | cause | change | simulated, before and after |
|---|---|---|---|
| A few sends in a hundred took 50 to 60 ms, and most groups of 1,000. | A tick had made the frame before the program began to wait. Posting a large send takes long enough for that to be usual. | The client repeats each stream's last message, with the mark. It does not if 32 sends have followed, so a full window still batches. | 50 ms, 2.3 |
| The same on a full host | The mark was ignored under strain, to spare wake-ups. But most of the wait was for company, which spares none. | The mark holds, and the send goes by ticks. | 51 ms, 27 |
| A group of 64 took 70 ms, until a dozen had come in a row. | A wide group whose actors have no other goes by ticks. So the usual group, which comes now and then, was the slow one, and medians hid it. | An awaited group does not, except under strain. | 62 ms, under 12 |
| One large record in three took 45 ms more to reach its reader. | A reader that waits repeats its request, with a window that may have grown. The shard kept the first window, and the reader waited 40 ms for parts that were never sent. | The shard takes the window of each request. | 57 ms, 10 |

An empty marked frame was the first plan. But the unmarked one may lie unread in the lazy socket until the tick, and a repeat needs no other.

The swarm's clients await nothing. With a client that marked its last send in one step of three, 300 seeds passed.

Real processes, in the `checks` profile with the data on a tmpfs, on four cores of a machine with a load average of 60 to 130. Each cell is the range over the interfaces of one run's figure, in ms. The second build has the first two changes only.

| | median before | after | 99th percentile before | after |
|---|---|---|---|---|
| an empty send | 0.29 to 0.44 | 0.34 to 0.66 | 0.6 to 3.5 | 0.7 to 2.4 |
| 1 MB | 8.9 to 15 | 6.9 to 11 | 20 to 68 | 11 to 21 |
| a question | 0.43 to 0.47 | 0.33 to 0.54 | 0.9 to 2.9 | 0.8 to 1.2 |
| a group of 64 | 2.8 to 4.1 | 2.1 to 3.1 | 51 to 76 | 65 to 70 |
| of 1,000 | 42 to 77 | 14 to 41 | 86 to 121 | 80 to 89 |
| a record of 500 KB, until it is read | 16 to 48 | 16 to 32 | 75 to 88 | 61 to 80 |

With the third change, through Rust, the slowest of 100 groups of 64 took 8 ms, and of 30 groups of 1,000, 40. Floods lost nothing: small messages went at 307,000 a second through Rust for 257,000, and at 124,000 through Python for 103,000, in one noisy run.

Before the changes, a send with an id took 0.39 to 0.49 ms, and 4.4 to 7.5 with 500 KB. A question that echoed 500 KB took 9 to 23, and a small record 5 to 8, since readers are served at ticks. C has no questions and no reader.
