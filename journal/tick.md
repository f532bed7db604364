# What a tick costs, and how it got cheaper

## The problem

The first release needed 29.6 of 32 cores for the peak while refusing more than half of it. We had concluded that the
cost was per wake-up. That was half right.

A probe settled what a cold node pays. It sleeps for 5 ms and then follows 1,000 pointers:

| memory | ns a line |
|---|---|
| private, close together | 156 (166 with one process on the whole machine) |
| private, one line a page | 255 |
| the same on huge pages | 158 |
| shared by all 200 processes, as code is | 18 to 60 |

So nothing private survives a sleep in any cache, even on an idle machine, and code is nearly free. A node's time is its
number of distinct data lines. With 60 nodes, well short of saturation, doubling the tick *and all deadlines* saved only
17%, and four times saved 32%: most lines belong to messages, not to ticks. Twelve busy nodes pay 30 µs a message too.

The profile was flat except for one block: 20% went to handing writes to the two log threads and being woken by them.

## What we changed

Sixty nodes with the peak's four large kinds of traffic took 7.9 to 8.9 cores before, and 6.35 after the first two.

1. **The I/O thread syncs for itself while syncs take under 150 µs.** The standby thread covers a disk that stalls, as it
   covers a handler. A real disk (0.3 to 0.5 ms) still gets its thread.
2. **A tick runs its turns, syncs, and only then sends.** A follower used to acknowledge one tick after it read an entry.
   Now one packet carries a node's own entries and its acknowledgements, and a commit takes one tick. That is what lets
   a 10 ms tick meet 50 ms; 8 ms had failed before for want of it. If a leader's phase coincides with both followers',
   its next tick comes early, which also moves the phase.
3. **The first 20 MB of the heap are touched at start, and collapsed into huge pages:** 5% less CPU, and a third of the
   page faults in the first second of load.
4. **Turns run at every tick.** Sitting one out had made batches fuller, but the accepting entry then had to carry the
   payload: 0.95 datagrams a message against 0.88, and 2% more CPU.
5. **Snapshots come at scattered times, and sooner.** All 1,200 replicas used to rewrite their checkpoints and prepare
   segments in the same second, every 2.7 s, and each time half of all stops failed.

Forty nodes with all of the peak's traffic, run side by side: 5.87 cores for the first release, 3.89 after 1 to 3 and 5.

## Tried and dropped

Forty nodes, side by side, one run each; differences under 2% are noise.

| option | cores | why not |
|---|---|---|
| jemalloc | 4.57 for 4.55 | the miss moves from the free list to the first use |
| snmalloc | 4.74 for 4.82 | not worth a C++ compiler |
| huge pages on demand | 4.38 for 4.55 | the first use of each stalls a thread for up to 8 ms here, and nodes took 122 MB |
| gathering messages in their stream (16bf140) | 4.36 for 3.89 | we expected a gain of 3%. Frames that leave later find fewer packets to ride on |
| lingering a third of the slack, not a fifth | 4.57 for 4.67 | leaves no time to repeat a lost frame |
| followers apply three times as much at once | 4.61 for 4.67 | a stop would wait behind it |

## Where the time is now

Sixty nodes: sending 12%, receiving and decrypting 11%, the leader's own work 40%, handlers 16% (half of it the work that
the scenario asks for), followers applying 7%, syncs 4%, sleeping 3%. No function has more than 6%.

Next, by expected gain: followers of planning shards that keep only the log and are sent snapshots (about 5%); arrays for
the hash maps of streams (2%); a planning shard on every second tick.
