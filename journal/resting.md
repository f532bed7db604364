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

A first version had a client of over 256 nodes keep fresh only each zone's first relay, and take a round trip for a clock sample before any other stop. With it, 1,000 idle nodes and 100 clients took 1.96 cores. It was left out, since that round trip makes most zone stops of a large cluster slower. So a node that hears more than about 40 such clients goes on ticking.

## Figures

Twenty nodes under `tidegate up`, with no client, side by side for 8 s. About half of them hold replicas.

| for each node | f52c1c4b | resting |
|---|--:|--:|
| share of a core | 1.19% | 0.23% |
| wake-ups a second, all threads | 132 | 28 |

Of the 0.23%, the I/O thread has 0.105%, and the watch of the directories 0.045%. Each packet of a gateway's round still costs a resting node a tick.

A zone's stop in the simulator, the slowest confirmation of eight seeds:

| the leader | ticking | resting |
|---|--:|--:|
| lives | 1.84 ms | 1.77 ms |
| has just died | 7.18 ms | 7.16 ms |
| died up to 240 ms before | 7.17 ms | 7.19 ms |

With rests after 300 ms, 200 seeds of the drill's swarm passed, and 80 with gateways. So did the fixed seeds of the swarms of stops, buttons, restarts, growth, rules, alarms, edits and sets. At 2% loss, 5 of 12,000 messages of 25 ms were late with resting, and 11 without.

## Wrong guesses

- The first version said that it rests only in its next heartbeat, up to 200 ms away. Followers that expected one within 100 ms took over. It now keeps the idle pace for two more.
- A leader that sealed an entry in the very step that ended its rest took the rest for a wait for that commit, with both followers silent, and stepped down. A test of the history found it.
- Ticks that packets cause are never late, so a resting node that hardly ran looked steady, and kept its seats. Running the simulator's tests with rests after 450 ms found that. A node that is kept waiting now ticks.
- The watchdog, and the sleep that ends an eighth early, would each have woken a resting node again.
- Asking whether an untold stop is due by the end of time was true of none too, once "none" came to mean that same time. No replica then rested.
