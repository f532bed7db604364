# What grows with the cluster

The aim is that a message's cost and a node's memory grow by at most a fifth from 200 nodes to 1,000. This is the count that comes before any cure. [The manual](../docs/performance.md#what-grows-with-the-cluster) has the figures. The traffic is that of fe1b7cda with informants in the roll call, and the memory that of fe1b7cda. [A later count](datagrams-by-kind.md) goes by kind, and led to packets that zones share.

## Measured

**Clients' clock samples are nearly all of the idle growth.** An idle node sends 109 datagrams a second more at 1,000 nodes than at 200, and has 80 more clients. Each client asks every node about twice a second, so the cluster's idle traffic grows with the square of its size. At 1,000 nodes it is 162 a second into each node, more than its ticks. No node can sleep through that unless a sample wakes nobody.

**Sparse links cost a third more.** At 100 messages a second for each node, the load adds 251, 308 and 361 datagrams a second at the three sizes. With the idle part a node sends 34% more at 1,000 than at 200, so the aim is missed.

**The layout is not the problem.** We expected each process's copy of it to matter. A node's own memory grows by 12%, and `check` takes 30 ms of processor time at 1,000 nodes. That is with 6,300 actors, and no sessions open.

**A gateway is flat,** at three sessions and four datagrams a second.

**Nine informants have a session with every node,** 1,120 where an idle node has 146. Those sessions are silent. Asking the three zones before one's own, and not the first three, would spread them. It was not built: any four neighbouring zones that lost their disks together would then start anew, where now only the first four can.

## Read, not measured

| What | Grows with | When |
|---|---|---|
| A restarted node greets every node, one each tick | nodes | 10 s after each restart at 1,000 |
| A leader that has lost a client asks every node for it | nodes, for each such leader | every 2 s while a reply is owed |
| A shared rule's keeper recounts | shards that may claim | after a full stop |
| A change of the layout needs most nodes' votes | nodes | each `apply` |
| `status`, `explain` and the live page ask every node; the page and `history` every shard | nodes | each poll |
| Operators' commands survey every shard five times | shards | each command |
| A wide stop has one letter for each shard, from one thread | shards | [each stop](scale.md#a-stop-to-the-whole-terminal) |
| `nodes_near` and `zone_of` compare every node's zone by name | nodes | each announcement to the zone, and each search for a shard |
| Routes | shards | once, in every process |
| Streams between shards, which are kept once used | shards, for each shard | with traffic to any zone |

Roll calls, announcements and gateways' rounds stay within a zone.

## In order of expected gain

1. Samples that wake nobody, or that a client takes only from the shards that it may stop.
2. A stop through each zone, after which a terminal's stop button needs fresh samples of few nodes.
3. Traffic between zones that shares packets.

## Fewer clock samples

| Option | Verdict |
|---|---|
| Keep only the relays fresh, and have any other stop wait for a sample | [Left out before](resting.md#clients): it adds a round trip to most stops. |
| One node passes on its zone's clocks | Not built. A tenth of the packets, but one broken clock would then spoil the bounds of ten nodes. |
| Nodes send samples unasked | Not built. It saves 37%, and a node's own sends still grow with the clients. |
| **A client takes at most about 500 samples a second, and its stop leaves with the sample that there is** | Chosen. |

Up to 256 nodes nothing changes. Beyond, the time between samples grows to 1.9 s, which it reaches at 900 nodes. **The price** is doubt and not time: with the default `drift_ppm` a stop may seem 3.7 ms older than it is, where it was 1.2. One whose doubt would pass a quarter of its deadline waits for a sample as before. Each zone's first relay stays fresh, since a stop to the whole terminal has the least to spare.

| simulated at a twentieth of the rate: datagrams a second | 200 nodes | 1,000 | ratio | before |
|---|---|---|---|---|
| a node | 428 | 548 | 1.28 | 1.34 |
| with its tenth of a client | 470 | 619 | 1.32 | 1.54 |

**The aim is still missed.** Of a node's further 120 datagrams, 63 are there when it is idle, and about half of those are samples. The other 57 are sparse links, which only traffic between zones that shares packets would save. The rest of the idle growth was not traced.
