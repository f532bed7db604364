# A thousand nodes

## The problem

`thousand` passed in the simulator at the first try. As 1,000 processes on 32 cores, at a fiftieth of its rate, it had
2 of 55 stops on time, sent 23 datagrams a message, and broke the report bound.

Real runs below are single runs on 32-core AMD EPYC virtual machines, with data on tmpfs.

## What grew with the cluster

**Empty envelopes.** Any two processes whose clock samples were old answered each other at every tick
([clocks.md](clocks.md)). With 100 clients that was four fifths of all datagrams.

**Clock samples.** Each client still asks each node every 2 s. That is 50 datagrams a second for a node, against 10 with
20 clients, and the one cost left that grows with both. Asking less often would widen the bound.

**Sparse links.** Traffic to any zone shares fewer packets when there are more nodes.

| | 200 nodes | 1,000 nodes | ratio |
|---|---|---|---|
| simulated at the full rate, efe894e: datagrams a message | 1.09 | 1.40 | 1.28 |
| real at 0.5% of the rate, a tick of 20 ms, a59bdb2: datagrams a message | 13.2 | 17.2 | 1.30 |
| cores per 200 nodes, with clients | 2.71 | 3.91 | 1.44 |
| largest node, MB | 44 | 53 | 1.20 |

In that pair the 1,000 nodes had every stop on time but failed 6.7% of the rest, and the 200 failed nothing. The
simulator itself took 1.95 times the CPU a message, with its start; that was not traced.

## What one machine can carry

An idle node wakes 120 times a second, for about 120 µs each, whatever the cluster's size. The profile is flat, since
every cache is cold. So 1,000 nodes take 14 to 23 cores before any message, and only a longer tick makes room.

| tick | share of the rate | stops on time | others failed | cores | violations |
|---|---|---|---|---|---|
| 10 ms | 1% | 56 of 103 | 40% | 28.2 | 15,523 late reports; the host withheld much CPU time |
| 20 ms | 2% | 306 of 312 | 14% | 29.3 | 157 late reports |
| 20 ms | 0.5% | 312 of 312 | 6.7% | 19.5 | none |
| 15 ms | 0.2% | 312 of 312 | 8 of 23,484 | 16.8 | none |

A repeat of the third row, and a run at 4%, did not end in the time allowed. The first start of 1,000 processes on a
fresh machine was always the slow one.

*Both this and the relays below were built later: see [resting.md](resting.md) and [wide-stops.md](wide-stops.md).*

**Not built: an idle node that sleeps through its ticks.** It would have to wake for every lazy packet. By count, idle
heartbeats and their answers alone make 40 to 60 of those a second, and 100 clients add 50. Rarer heartbeats would
lengthen the time for which an idle shard's dead leader goes unnoticed, and any traffic at all brings the ticks back.

## A stop to the whole terminal

`terminal-stop` sends one stop to 6,300 actors. It is on time in the simulator, which charges nothing for the sender's
work. On real processes none was.

The sender took about 10 ms to make the letters, 12 ms to code them, and over 30 ms to send 1,000 datagrams, since
waking an idle virtual core costs it about 40 µs. Then it repeated them all, because its first answers were overdue.
Now a further recipient in a shard costs one byte, not sixty, and a wide stop allows for its own queue. For 1,260 actors
on 200 nodes, 30 of 48 stops are on time, with a median of 17.6 ms. For 6,300 on 1,000, still none of 17.

### The sender or the machine?

To find the most that any fan-out could gain, every client stops its own zone at the same instant. These are single runs on
otherwise idle nodes, with 63 actors in each zone of ten (`terminal-stop-200`, and shorter or doubled forms of it).

| nodes | code | every zone at once: on time, median ms | one sender: on time, median ms |
|---|---|---|---|
| 200 | 397f9dc | 280 of 280, 4.3 | 23 of 41, 19.7 |
| 200 | 87ff42e | 280 of 280, 4.2 | **41 of 41, 11.4** |
| 200 | a68a6d5, up to six sending threads | 160 of 160, 4.4 | 26 of 28, 14.8 |
| 400 | 359065e | not run | 0 of 28 |
| 400 | a68a6d5 | 253 of 360, 15.4 | 0 of 24 |
| 1,000 | earlier, on a shared machine | 106 of 800 | 0 of 17 |

On 200 nodes the sender was the limit, but not for the reason that we thought. A profile showed 2 ms of coding and 5 ms of
sending, and then up to 50 ms of *repeats*. Its timers ran out while the receipts lay unread in its socket, and each repeat brought three
more. It now repeats a wide stop only once receipts have stopped coming for a millisecond. A stop to under 32 shards is as it was.

Sending from several threads was slower, and the run had 78 takeovers against 11, probably because a shard's three replicas no
longer heard together. It was taken out again.

From 400 nodes on the machine is a limit too: 32 cores cannot wake that many processes often enough in 20 ms, even for a perfect
fan-out. **So no relay was built**, since nothing here could show that it works. On separate machines one sender would still need
about 30 ms of its own processor for 1,000 shards, judging by that profile. Until that is measured and cured, stop a larger terminal
from several clients, each for its own zones.
