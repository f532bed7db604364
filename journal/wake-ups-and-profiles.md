# Needless wake-ups, and a profile-guided build

## The problem

The work on correctness for 0.4.0 took `peak` from about 23 cores to over 28, where it began to shed. On a tenth of it,
side by side, 0.3.0 took 31,200 samples and the new code 37,400. Of the difference, 3,600 were the I/O thread's own
code, in dozens of places, 1,400 the drill's stall watcher, and 700 the kernel.

All figures here are from a 32-core virtual machine at a load of 40 to 90. Counts are exact, and times are not.

## Where a node's time goes

One node of the tenth, by what it woke for. The build had no link-time optimisation.

| woke for | a second | µs each | share of the I/O thread |
|---|---|---|---|
| a tick, or anything else that read lazy traffic | 145 | 260 to 850 | 85% |
| an urgent frame alone | 80 | 110 to 130 | 7.5% |
| mostly a packet that the drill then delays | 100 | 46 | 3.8% |
| a timer | 14 | 171 | 1.9% |
| a clock sample | 9 | 86 | 0.7% |

By stage: handlers 14% (half of it work that the scenario asks for), sending 13%, sleeping and waking 8.5%, logging
turns 7.5%, followers applying and all committing 6.6%, admission 4.3%, the disk 3.9%, the standby's timer 2.6%.

## What we changed

Counting packets by the line that asked for their haste found more than any profile did. Each packet on the prompt lane
costs a wake-up, and under a drill's delay two.

| change | gain by itself |
|---|---|
| A receipt sent all of a stream's waiting messages on the prompt lane. That was meant for a full window, and now applies only then, or to a client. | It had fired 7,729 times in a run with 25,169 prompt envelopes, and never for a full window. |
| Urgent traffic counts as a clock sample, and two nodes share one exchange. | 4,917 empty prompt envelopes became 2,002, with the next change. |
| A client that sends a node nothing asks on the lazy lane, three times out of four. The answer is prompt, and that is the direction on which a stop's deadline rests. A lazy message brings a prompt sample with it. | An idle client wakes a node 0.5 times a second, not 2. By arithmetic, that is 6,000 wake-ups a second for 20 clients and 200 nodes. |
| A link that sends a packet over 576 bytes only now and then is probed every 30 s, or when such packets follow each other within 50 ms, as repeats do. | At one such packet a second, at most 4 datagrams beside 50, for about 50. If such a path narrows below 1,280 bytes, that is found at the second repeat rather than the first. |
| The envelopes of one step share a salt. All are fixed before it is drawn, which is what the argument about restored memory needs. | Drawing had been 0.6% of the I/O thread. |
| The stall watcher keeps its files open. | 3.6% of a drill's samples became 2.0%. |

The third and fourth grow with the cluster, so a tenth of the peak hardly shows them. On one zone, side by side and
without link-time optimisation, wake-ups fell by 15 to 19%, and the I/O threads' system calls by 14 to 17%. The nodes'
cores were 1.26, 1.44 and 1.53 for 1.28, 1.51 and 1.54; in the last two pairs nodes shed. The builds differ in other changes too.

As released, with fat LTO, on one zone, all three at once. Nodes shed in the first two runs, the new code a little more.

| | 0.3.0 | before | after, with the other changes |
|---|---|---|---|
| nodes' cores | 0.881, 0.855, 0.878 | 1.038, 1.026, 1.032 | 0.993, 0.962, 0.997 |
| thousands on time a second | 19.8, 18.2, 19.8 | 19.8, 19.2, 19.8 | 19.5, 17.9, 19.8 |
| wake-ups, thousands | 15.7, 15.7, 17.3 | 17.9, 18.1, 18.4 | 14.9, 15.0, 14.9 |

So a plain build still takes 13% more than 0.3.0 there. What is left is spread thinly over the I/O thread's own code.

## A profile-guided build

[`deploy/build-profiled`](../deploy/build-profiled) builds, trains and builds again, so no profile is stored to go
stale. Trained on 15 s of `two-zones-equipment`, faults included, and run beside the plain build on one zone of `peak`:

| | plain | profile-guided |
|---|---|---|
| nodes' cores | 1.076, 1.124 | 0.939, 0.973 |

That is 13%, more than all the changes above. The two builds took 15 minutes on that machine.

A node is usually killed, and would then write no profile. So the counters lie in a mapped file. Our first try still
gave only "truncated profile data": values cannot be profiled in that mode, and must be switched off in both builds.

## What a user's binary gets

The code's huge pages needed linker arguments, which a library cannot pass. An empty section that is aligned to 2 MB
does as well, so `tidegate::main` now maps any node binary that way. The file grows by up to 6 MB.

The allocator is one line that the program writes. A library that set it would break each program that has its own, and
it keeps freed memory for longer than the C library's does.

## Tried and dropped

**Warming the cache at the start of a tick.** A miss takes 150 ns alone, and we guessed 6 ns among many, so fetching a
line should pay if one in 25 is used. One binary ran with four settings, side by side, three times:

| fetched | nodes' cores | thousands on time a second |
|---|---|---|
| nothing | 1.10, 0.85, 0.94 | 18.9, 9.5, 10.0 |
| the node's, shards' and leaders' own structures | 1.09, 0.87, 0.98 | 17.8, 10.1, 10.8 |
| and up to 2,048 lines that the last 12 ticks had used | 1.07, 0.85, 0.95 | 17.5, 9.4, 9.6 |
| and every table of up to 128 rows | 1.10, 0.89, 0.96 | 18.9, 10.1, 9.9 |

The machine was so full that nodes shed, so a gain of a few percent would not show. There was none of ten. With the
gain from laying out code, this suggests that a cold node waits for instructions as much as for data.

## Not built

- **The flat data path.** None of its steps is in.
- **Setting the standby's timer before the sleep**, which would save one of two calls, about 1.3%. A thread that
  oversleeps would then wake its standby for nothing, just when the machine is full.
- **Passing on a datagram that is due already**, instead of copying it into the drill's queue, about 1%. Jitter would
  then no longer reorder lazy packets, and the drill would test less.

## What gateways cost

A tenth of `peak-equipment` took 3.32 cores, of which the gateways' processes had 0.50. Side by side, these took it to 3.04, and the gateways to 0.32.
On the quiet 32-core machine the gateways went from 4.8 cores to 3.3, and idle from 0.95 to 0.71. They were not measured apart.

| change | why |
|---|---|
| A gateway answers a trip and its command on the lazy lane. The replica reads all its answers at one timer, 2.5 ms later. | Each answer had woken the node and its watcher. A stop reaches a gateway three times over, so nothing waits for an answer. One to a repeat, or on a link that loses, is still urgent. |
| A gateway pings once a second, and asks for an answer only from a replica that has been quiet. | It had sent six datagrams a second and drawn three. |
| The drill delays urgent packets at their sender, and lets a burst share one wake-up, up to 250 µs late. | This is the drill's own cost, and no gain for users. At the receiver each packet woke it twice. Cycles fell by a quarter. |

Without the timer, answers waited for the tick, and a sender heard of the brake after up to 10 ms instead of 5. Two tests said so, and the timer costs one wake-up a stop.

### Gateways kept the nodes from starting

On a busy host the full drill sometimes ended with "the cluster did not become ready". Confined to six cores, a quarter of it always did, and 87% of the samples
were the gateways'. One that was not attached, or had a trip open, ticked 100 times a second at real-time priority, and 1,260 of them want about ten cores.
The same loop kept a cluster from recovering: a late stop opens 63 trips, and each asked for a default stop every 5 ms at all three replicas. In one run the gateways took 9.2 cores.
A gateway now wakes only by its timers, and a default stop waits 100 ms for a repeat or a takeover. The quarter then started on six cores.

### What a full peak's datagrams are

Counted in the simulator at 6ea7671, in thousands a second.

| | |
|---|---|
| lazy, between a zone's nodes that share no shard | 112 |
| lazy, between replicas | 70 |
| lazy, across zones | 83 |
| trips, commands and their answers | 54 |
| prompt, between nodes; nearly all for 155 groups a second | 35 |
| twenty clients' clock samples | 19 |
| stops, their entries and their receipts | 14 |

### Shedding frees little, and nothing cheap frees more

With all bulk and normal traffic refused, a quarter of the peak took 5.2 cores, and with 77% delivered 5.7. Its profile had the same shape.
So most of a tick's cost is in running each piece of code once, cold, however few messages pass. These were tried against that, side by side on a tenth:

| tried | cores | |
|---|---|---|
| `opt-level = "s"` | 2.81, 2.65 for 2.44, 2.30 | Less code, but more calls. |
| Ticks every 15 ms, with all traffic batched | 2.62, 2.52 for 2.82, 2.73 | Datagrams fell by only 4%, for a cause that we did not find, and 5% of the 50 ms messages failed. |
| A `tick` of 14 or 20 ms | 3.67, 4.89 for 2.56 | The 50 ms messages then go unbatched. |
| The same code addresses in every process | 2.23, 2.05 for 2.43, 2.10 | Nodes on one core share its branch predictors. It would flatter only the drill, and gives up a defence, so it is not done. |

### On a full machine

Full `peak-equipment` for 6 s at about 526f20d, two rounds on one 32-core host. The host withheld cores in the first round, and every run had 52 to 173 late reports.

| | lifts, % | 50 ms control, % | thousands on time a second |
|---|---|---|---|
| as it was | 86.4, 95.6 | 48.7, 79.6 | 149, 210 |
| shedding until five cores are idle, not 1.7 | 76.9, 96.6 | 28.9, 86.0 | 122, 187 |
| that, and no thread leaves its core | 88.7, 97.5 | 59.1, 91.4 | 154, 198 |
| that shedding, and ticks a quarter longer | 86.6, 96.4 | 49.9, 80.9 | 145, 188 |

Leaving a core helps only if another is free, so a thread now moves only after 200 ms with no late wake-up. That form was not measured.
Shedding harder would cost `peak`, which fits, much of its bulk, and was left.

The lost brakes on a full machine were default stops. A follower took their commands for those of trips, and did not vouch for them, and
the new patience held back the takeover that would have sent them. Both are changed, with no test of their own. Runs on 200 machines still lost some afterwards.
