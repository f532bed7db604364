# Storms of doubt at 200 nodes

## The problem

Six benchmark runs of `peak-equipment` at 3de4c3d9 gave no figure at all. Their host withheld a fifth of its 32 cores, and the cluster never became ready: **with no load**, it spent 50 s at 65% system time. [The work on crowded hosts](crowded-hosts.md) had used 40 nodes, where nothing that grows with the square of the nodes shows.

## Method

The whole scenario, confined to 16 cores of a machine that builds kept full. A temporary counter at each node sorted the envelopes that arrived by their first frame. Each row is one run, so only factors mean anything.

| thousands a second, during the start | ready after | layout's words | new sessions, with nodes and clients | empty envelopes |
|---|---|---|---|---|
| with [shared links](shared-links.md) | 24 s | 22 to 26 | 6 and 3.5, for 20 s | 19 to 57 |
| and the changes below | 6 to 9 s | 5 | 5 and 1.3, then 11 for the calls ahead | 21 to 27 |

Under load the first had 107,000 empty envelopes, 28,000 routes, 17,000 detours and 16,000 sessions a second. The second had about 11,000, 8,000, and under 1,500 of the last two. Neither braked more than 4% of stops, which alone need more than those cores.

On all 32 contended cores, 3de4c3d9 carried 11,871 messages a second, with 30% of lifts and 97.4% of stops. With shared links and these changes two runs had 118,910 and 104,887, with 94% of lifts and 99.5% and 99.3% of stops. The other load differed, and the changes were not measured apart.

## Four loops

1. **Sixteen turns for any number of proposers.** Each proposer of the first layout calls every node, so twelve at a time opened all 19,900 links at once, and none heard its majority within its second. Nodes after the fourth now draw a turn from a span that grows with the cluster. A fixed turn for each would wait 30 s behind 100 dead nodes.
2. **Silence brought a handshake.** One is ten datagrams with the greetings and routes that follow it, and 200 ms of silence is usual between zones. A node that has restarted answers any sealed datagram by saying so. So four questions in the old session now come first. The handshake stays for a peer that has moved, or whose memory was rolled back.
3. **Doubts backed off for links only.** Pings, detours and searches now also go by how late ticks and envelopes are.
4. **Gateways asked to attach ten times a second** for as long as no replica answered. After a second that slows to twice.

## Wrong guesses

- That the benchmark's machine was only touching fresh memory. Six runs in a row failed alike, and our own machine did the same.
- That the simulator's links answer as real ones do. They dropped an envelope for an earlier run in silence, so with questions 28 tests waited 2.4 s for a restarted node. They now answer.

## A stop that was accepted and missed

The change moved a seed of `where_commits_halt_the_log_is_kept_short_for_stops` onto an older fault. At 20% loss most frames repeat earlier stops, and the answer to a repeat sealed the open entry at once, 50 µs before the new stop's turn was back. A successor that got only that entry had an accepted stop with no time left. An entry now waits for the first job of stops that begins while it is open.

## A recovery that never ended

Swarm seed 500000008 met another. The one healthy replica of three bid at every tick, and was nominated by both others just before that tick. So each of its probes was answered a term too late, for five seconds, until a phase shifted. It now makes no bid within two round trips of a probe.

## A late brake beside a flood

The test of a flood on narrow, lossy links moved too. Spare trips waited for four times the queue wherever the window was the limit, although on a link of its own a spare does not queue behind the first. Of 120 seeds of that test:

| | a brake was late | a promise was broken |
|---|---|---|
| as it was | 5 | 3 |
| **spares wait so only on a shared link** | 1 | 3 |
| the first repeat ignores the queue | 5 | 4 |
| both | 0 | 5 |

The broken promises were not traced, and stand under [queues-2](bugs/queues-2.md).

## Large starts

`bench/growth.py idle`, in plain builds that alternated on a quiet machine with 32 cores and 128 GB. The later build also has the changes for [jammed links](jammed-links.md).

| | 500 nodes: seconds until ready | 1,000 nodes, given 78 s |
|---|---|---|
| 5fc0f39e | 34.6, 18.0, 17.7 | Two timed out. In one a node was killed. |
| bcf476ee | 8.3, 7.6, 7.8 | One timed out. In two the script found no node left to measure. |

The kill suggests that memory ran out, with data on tmpfs. That was not checked.

## Left

All nodes have the same few informants, whose links are the fullest during a first start.
