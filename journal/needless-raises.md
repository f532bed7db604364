# What gateways cost the nodes

## The problem

Gateways cost far more than their own threads, and [no function stood out](flat-profile.md). On one zone, side by side, they added 18% to the nodes' cores, twice.

Two profiles of two zones, with and without gateways, ran at the same time, and their call trees were subtracted.

| what gateways add | % of all samples |
|---|---|
| the nodes' I/O threads, spread over sending, waking, reading and commands | 8.1 |
| the gateways' own threads, over half of it in sleeping, waking and sending | 6.6 |
| the nodes' boost threads | 1.6, on top of 0.7 |
| the drill's stall probe | 0.8 |

The third row was the clue: there were no more stops than before, but three times the raising. A gateway's round goes on the safety lane, to keep that path open. The boost thread has no keys, and took any datagram over 56 bytes there for a stop. So each node was raised 19 times a second for rounds, and 5 times for stops. On a crowded host each raise also holds ordinary jobs back for 2.8 ms, and lets the node keep a core from another's real stop.

## Method

The whole `peak-equipment` for 5 s with no fault, on 32 otherwise idle cores of AMD's family 25. One binary had a switch for each change, and the settings took turns. Those hosts carry only half of the load, so a small saving shows as many more messages. Their speed wandered, so compare first runs with first ones. The first table's build had thin link-time optimisation, and the second's was plain.

| by itself, on one host | thousands on time a second | stops not confirmed | kernel's cores |
|---|---|---|---|
| as it was | 155, 198, 175 | 5, 1, 7 | 10.5, 9.4, 9.8 |
| rounds on the prompt lane | 236, 245, 258 | 0, 3, 1 | 8.8, 8.7, 8.6 |
| each node's thread kept to four cores | 187, 192, 196 | 0, 0, 3 | 9.3, 9.2, 9.3 |
| gateways without real-time priority | 206, 144, 162 | 117, 161, 95 | 9.5, 10.3, 9.1 |

| on another | | | |
|---|---|---|---|
| as it was | 146, 170, 202 | 11, 1, 8 | 10.0, 9.6, 9.6 |
| **rounds marked, and put aside by the kernel** | 196, 205, 250 | 0, 4, 1 | 8.8, 8.4, 8.5 |
| that, and slices of 2.4 ms for all urgent threads | 246, 251, 278 | 4, 0, 1 | 8.2, 8.4, 8.4 |
| that, and no watchdog | 232, 226, 268 | 1, 0, 0 | 8.4, 8.5, 8.6 |
| that, and no jobs held while raised | 241, 190, 258 | 0, 0, 0 | 8.7, 8.7, 8.6 |
| that, and idle time read a quarter as often | 210, 184, 238 | 2, 4, 1 | 8.7, 8.6, 8.3 |
| that, and stalls probed a fifth as often | 201, 200, 231 | 2, 0, 1 | 9.3, 8.4, 8.4 |

## Keeping rounds from raising

| option | why, or why not |
|---|---|
| Rounds on the prompt lane | One word of code, and as fast. But a translation of the safety port that is lost would no longer be mended within a second, and trips use that port. |
| A larger limit on size | The acknowledgement of a stop's entry is about as short as a round. |
| A mark that the boost thread peeks at | It would still wake twice for each round, and must raise whenever the round lies unread for 200 µs, since a stop may be behind it. This is what a kernel without the filter gets. |
| **A mark, and a second socket on the port** | A filter of four instructions picks the socket by the first byte. No envelope, lane or time changes, so the protocol and its seeds stay as they were. |

The port is first bound without `SO_REUSEPORT`, so a second node still cannot take it. The mark is in the authenticated header.

## Built and dropped

**A long slice while the host is crowded.** With slices of 0.3 ms, nodes cut each other's ticks into pieces: 2.4 ms saved a tenth of the context switches above. So we gave it to I/O threads only while they are crowded, and only where stops can raise them. The commit "Give up the short slice on a crowded host where stops raise threads" has that. But a node cannot tell other nodes from other programs, and against those the short slice is what gets it a core. One zone on two cores of a busy machine, beside three busy loops:

| slice when crowded | thousands on time a second, of 19.9 | stops confirmed, % of 28 |
|---|---|---|
| **0.3 ms** | 9.1, 16.2, 18.5, 19.1 | 11, 89, 96, 96 |
| 1.3 ms | 12.8, 11.0, 12.4, 13.9 | 96, 82, 86, 96 |
| 2.4 ms | 9.1, 10.7, 9.2, 12.1 | 57, 89, 79, 89 |

Users' nodes meet other programs more often than 199 other nodes, so it was taken out again.

**No change of core while crowded.** We took that for the dear part of the watchdog. It carried 203, 236 and 247 thousand a second for 206, 220 and 234, which is within the noise. The watchdog's timer and its raises were not measured apart.

## Two small ones

A client worked out its own id, a hash, before each sleep: 0.2% of all samples. A crowded node opened four files ten times a second to learn of idle cores: 1.1% of the samples on a full machine. It now keeps them open. Neither gain was measured by itself.

## Wrong guesses

- That rounds were worth 2%. That was their share of a profile at a fifth of the size, where nodes were not crowded.
- That 1,260 real-time gateways hurt the nodes. Without that priority a quarter of the stops fail, and no more is carried.
