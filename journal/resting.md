# Nodes that rest

## The problem

1,000 idle processes took 14 to 23 cores ([scale.md](scale.md)). Each ticked 100 times a second with cold caches, and each client asked each node for a clock sample twice a second ([what-grows.md](what-grows.md)). The aim was 5 cores, which is about 40 cold wake-ups a second for each node.

## Who decides

| Option | Verdict |
|---|---|
| Every component names its next timer | Not built. Over 30 places act on a tick, and one that is forgotten would never run. |
| The lazy lane never wakes, and a sender wakes a resting peer by the prompt lane | Not built. The sender must guess who rests, and one lost packet leaves the rest unread. |
| A resting node wakes for any packet, and each of its steps is a tick | Chosen. Whatever is forgotten runs at most 200 ms late. |

Three things keep a node ticking. A leader does so while it holds any message, or a timer or a rule's limit is within 600 ms. Any frame that an idle cluster would not send does so for 500 ms, at both ends, which covers every "repeat until answered" without knowing of it. And so do envelopes that come more often than ticks would.

The heartbeat is 200 ms and not the prototype's 250, since a follower is hailed after 250 ms of silence, and a gap of 300 ms counts as a pause. The prototype's false doubts do not arise: a follower doubts only after it has passed a message on, its leader always answers that, and timers are the leader's business alone.

**The price:** a dead leader that nobody needs is found after 250 ms, not 100. An ordinary message that is sent in that time depends on its own repeat, so one with a deadline under about 110 ms can fail for 150 ms longer than before. Stops and timers lose nothing.

## Clients

Samples that wake nobody would still be 400,000 datagrams a second, so the cure is to take none. A stop on a quiet link already waits for a sample. On a wire that round trip is about as long as the doubt of a sample of 500 ms.

A client of over 256 nodes now keeps fresh only each zone's first relay, and slow links. Keeping both relays fresh would have made a fifth of all nodes tick. Smaller clusters are as they were, since on a full machine the two further wake-ups would fall on every zone stop of the main job. Sending zone stops through the relays instead was dropped on paper: eight hops against five.

## Wrong guesses

- The first version said that it rests only in its next heartbeat, up to 200 ms away. Followers that expected one within 100 ms took over. It now keeps the idle pace for two more.
- A leader that sealed an entry in the very step that ended its rest took the rest for a wait for that commit, with both followers silent, and stepped down. A test of the history found it.
- Ticks that packets cause are never late, so a resting node that hardly ran looked steady, and kept its seats. Running the simulator's tests with rests after 450 ms found that. A node that is kept waiting now ticks.
- The watchdog, and the sleep that ends an eighth early, would each have woken a resting node again.
- Background threads were a quarter of what was left. The look at the data directory went from four a second to 1.3.

## Results

| | each node |
|---|---|
| heartbeats at each node's own phase: 20 and 30 nodes, on a machine that was busy with other work | 0.6% of a core |
| a zone's heartbeats together, and fewer looks: 1,000 nodes on a quiet machine | 0.2% |

The machines differ, so that is no measure of the second change by itself. [The manual](../docs/performance.md#what-grows-with-the-cluster) has the current figures.

## A thousand under load: not reached

Each row is one run on a quiet machine of 32 cores.

| | result |
|---|---|
| `up`, 1,000 nodes | ready in 36 s, with 66 MiB each |
| the same with backups and the new `apply`, and with slower first roll calls | over 63 s, and about 3,000 core-seconds. Not traced |
| a twentieth of the load on 200 nodes | 369 µs a message; 5 of 234,293 failed |
| on 500, with slower first roll calls | 514 µs; 88 of 587,316 failed |
| on 1,000, with its 100 clients | not ready after 130 s, with every core busy |
| the same with slower first roll calls, and again with a tick of 20 ms | had not ended after 125 and 150 s |

Datagrams did not grow from 200 nodes to 500: 4.5 and 4.4 a message. Simulated with gateways, they are 5.4 on 200 nodes and 5.7 on 1,000. The time grew, perhaps because the machine was nearly full. At 100 messages a second a node never rests, and takes 3.4% of a core even on 200, so 1,000 need over 34 cores. Only a cheaper tick can change that.

Every shard's first start asks the same nine informants 25 times a second. We took that for the cause of the slow start, and made the wait half a millisecond for each shard. It showed no gain, and was not kept.
