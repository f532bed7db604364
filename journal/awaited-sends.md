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

- **The cliff is still there for a few sends in a hundred, and for most groups of 1,000 in that run.** A leader that is short of processor time ignores the mark on purpose, and one trace had that for 10 of 314. A tick that comes between the call and the wait also sends the frame unmarked. An empty marked frame behind it would mend that, and was not built.
- A new `send` command takes 23 to 31 ms to start and connect.
- The run of `bench/jobs.py` with 1 GB, which timed out, was not traced.
