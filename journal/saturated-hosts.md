# A host that its nodes saturate

## The problem

1,000 nodes on 32 cores were to be ready in 60 s, and then to confirm 99.9% of the stops of `thousand` at a twentieth of its rate. [Eight causes](large-starts.md) of the storm at their start were mended, and the cores still stayed full.

They must. On 32 quiet cores, at 3b62c6db, 500 nodes at that rate took 27.8 cores with their clients, and had all 131 stops on time. So 1,000 want about 55. [No cheaper tick has been found](cold-ticks.md), and the question is what such a host does with the cores that it has.

It collapsed. 120 nodes on four cores are as many for each core, and confirmed a third of their stops.

## Method

`thousand` cut to 120 nodes, at a twentieth of its rates and without gateways, for 15 s on four cores of a busy virtual machine, with the data on a tmpfs. The builds are of the `checks` profile. Each row is one run with 48 stops, and two runs of one build differ by up to 20 points of those. 12,000 messages a second are offered.

| temporary switches | stops on time, % | messages on time a second | threads replaced | takeovers |
|---|--:|--:|--:|--:|
| none (33% and 1,665 in a run of 20 s) | 56 | 3,054 | 2,631 | 122 |
| none, with ticks of 20 ms | 77 | 3,007 | 3,372 | 21 |
| none, with ticks of 30 ms | 96 | 3,249 | 2,399 | 8 |
| slices of 3 ms alone | 48 | 2,281 | 1,812 | 182 |
| no watchdog, and a quiet node counts as crowded | 33 | 435 | 1,215 | 293 |
| those two, and the slices | 79 | 4,758 | 149 | 13 |
| those two, and no timer for the standby | 92 | 8,227 | 0 | 1 |
| all four | 98 | 9,442 | 0 | |
| and no prompt frames for ordinary messages | 96 | 9,536 | 0 | 1 |
| and 200 ms more before a takeover for silence | 100 | 10,865 | 0 | |

## The causes

Everything that guards against *one* late thread fires for all of them at once.

1. **A quiet node never knew that it was crowded.** That took eight turns a tick, since with fewer, refusing would not help. But the standby's patience and the followers' hung on the same flag.
2. **The standby.** Its timer fired every 2 ms while the I/O thread waited for a core in mid-job. Each look queued for a core too, and many ended in a new thread, with the actors left on the old one. This was the largest cause.
3. **The watchdog** raised every thread whose tick was 12 ms late, which was all of them. Stops then queued at real-time priority.
4. **Slices of 300 µs** cut most cycles in two, and the second half waited for thirty other threads. Envelopes left with stale times.

## What was built

In a cluster of over 64 nodes, a full host is *saturated* once ticks are 4 ms late on average, and until they are under 2 ms. Refusing aims at less, so a host on which it works behaves as before. On a saturated one:

- the node counts as crowded, whatever its own load;
- the standby's timer is 100 ms for ordinary jobs, and a datagram on the safety socket wakes it instead;
- the watchdog is off, and the I/O thread asks for slices of 3 ms.

**The price:** on such a host a handler that hangs holds up its node for 100 ms unless a stop's datagram comes, or [a safety timer is due](bugs/saturated-1.md).

The further 200 ms before a takeover were built and taken out. The run before theirs had had only one takeover, so their gain was probably noise. A follower also counts only the time in which it has run, so on a simulated saturated host a dead leader was then not replaced within a second.

So was keeping a thread raised for 11 ms after a stop, and not 2.8: two runs had 87% and 68% of their stops.

## Results

**The start is within its aim, and the stops are not.**

| 120 nodes on four busy cores, 20 s | stops on time, % | messages on time a second |
|---|--:|--:|
| 3b62c6db | 33 | 1,665 |
| as built, one run | 90 | 7,820 |
| with the further 200 ms, four runs, three of them with probes | 75 to 92 | about 7,900 |

[The manual](../docs/performance.md#what-grows-with-the-cluster) has the runs on 32 quiet cores. They are of a build that still raised threads for 11 ms. At 3b62c6db, one run of 1,000 nodes there was ready after about 60 s, and another was not after 45. Under load they now confirm a third of their stops, far fewer than 120 nodes on four cores. The clients differ: each keeps in touch with every node, and the hundred take 6 to 10 cores, at real-time priority. In the start, the largest part of a client's own time that the profile names is the key exchange.

## What stands in the way

1. **Processor time.** 1,000 nodes at this load want about 55 cores. Until a tick costs half as much, ordinary messages must fail there.
2. **Clock doubt,** as far as stops were traced on 120 nodes. Of about 2,200 first copies of stops, 890 might have been over 9 ms old by their bounds, though those that were looked at had nearly all lain unread for under 3 ms. So the clients' samples of the nodes' clocks are poor, probably since a node loses its core between stamping an answer and sending it. A late answer still counts as a fresh sample. **Next:** count one only if it leaves the bound narrow, so that a stop first asks again on the safety lane.
3. **Syncs.** In that run 202 writes of stops were synced after over 6 ms, many after tens. That was not traced.

## Wrong guesses

- That longer ticks would free the host. With 30 ms it was as full.
- That the clients woke late for their stops, or that the log's thread was not yet raised. Raising either from outside changed nothing.
- That nodes need not make their heaps ready. Without that they started sooner, and the one run then collapsed. Whether that was its cause is not known.

The least number of nodes first counted the whole cluster's. An independent reader (a model) saw that a port with a host for each of its 200 nodes could then be saturated too, and lose its watchdog. It now counts those that share the node's address.
