# A node's datagrams, by kind

On 200 machines, 400,000 messages a second took 7,700 datagrams a second from each host with 1,000 nodes, and 2,400 with 200. The aim is about two for each message at 1,000 nodes. **It is missed: a calm run takes 2.6,** where it took 3.2.

## The count

`thousand-fifth` without its faults, scaled so that each node has 400 messages a second, 6.3 gateways and a tenth of a client. Each column is one virtual drill, with `SIM_CENSUS`, over 4 s that begin about 3 s into the load. The figures are datagrams a second for each node, whoever sends them.

| nodes | 50 | 200 | 1,000 | 1,000 now | the least, and why |
|---|---|---|---|---|---|
| entries and acknowledgements | 385 | 392 | 389 | 395 | 200: one follower, each way, in each tick |
| streams within the zone | 204 | 210 | 211 | 232 | about 150: what has 50 or 100 ms, to five nodes that share no shard, if receipts always found a ride |
| streams and groups between zones | 58 | 100 | 118 | 70 | about 60: 13 short messages and their receipts, and trunks |
| handshakes and their greetings | 0 | 2 | 301 | 109 | 0, once all pairs have met |
| clients: clock samples and open lanes | 19 | 77 | 133 | 133 | 57: one sample for each client in 1.75 s |
| clients: stops | 9 | 10 | 11 | 10 | the same |
| gateways: rounds and open lanes | 68 | 68 | 68 | 68 | 44: a call to each replica, and its answer |
| gateways: stops | 31 | 41 | 34 | 34 | the same |
| all | 774 | 901 | 1,265 | 1,051 | about 555 |
| for each message | 1.9 | 2.3 | 3.2 | 2.6 | 1.4 |

Idle heartbeats are no part of it, since nearly every tick has an entry. Repeats were under one a second.

The simulator leaves out each session's key exchange, of three datagrams, and probes of the path. At 1,000 nodes the exchanges would add 139 a second before, and 49 now. So real nodes needed about 1,400 in calm, or 7,000 for each host, which is nearly all of the 7,700 that were measured in the collapse.

## What grew

Between 200 and 1,000 nodes, four fifths of the growth was handshakes. Up to 256 nodes all pairs meet ahead of the load. Beyond, nearly each message to another zone met a new node, for about the first minute. That is also when a cluster is first put under load.

| Option | Verdict |
|---|---|
| Meet ahead at any size | Half a million handshakes at each start, and a million sessions. |
| Shorten a handshake from ten datagrams to eight | Not built. It would have saved 92 a second, and saves 33 now. The two are also its second chances. |
| Go through one node of the far zone | Not built. 100 links a node, each with one message in two seconds: fewer handshakes, but no shared datagrams. |
| **One link between each two zones, for what can wait** | Chosen: [trunks](../docs/internals/hosts.md#trunks). 10 links a node, each with nine frames a second. |

Trunks took 45 of the 58 messages a second that leave a zone. Datagrams between zones fell from 419 to 179, and those within them rose by 27. The bulk's median rose from 127 to 137 ms, and its slowest 1% fell from 489 to 412 ms. Stops were unchanged, at a median of 1.9 ms.

The last hop follows the zone's own route, so far senders of bulk need no news of a takeover. When a trunk's end dies, what it is given in the next 0.6 s waits for its repeat.

Deadlines of 200 ms were left out by a count, and not tried: two further hops each way would bring the receipt after the repeat.

With a kill, a zone's loss of power, a one-way cut and a wipe, 300 simulated nodes broke no promise. 5,528 operations other than stops failed, against 5,596 at 126486ea, and there were 1,623 repeats for 5,113. The one-way cut alone cost more, 302 for 238, which was not traced. That build has other changes too.

## What stands in the way

Three fifths of what is left stays within the zone, and is the same at 50 nodes. It comes from the tick: a node with four messages in a tick sends as many datagrams as one with twenty.

**Thinning the second follower was built, and saved nothing.** [The patch](thinning-a-follower.patch) has it acknowledge, or be fed, only in every fourth tick. By a count that saves 45 or 90 a second. These are datagrams a message, in one virtual run each:

| | unchanged | acknowledgements | entries too |
|---|---|---|---|
| this load, at 50 nodes | 1.94 | 1.94 | 1.95 |
| `noisy-hosts` | 1.13 | 1.25 | 1.27 |
| `noisy-network` | 1.34 | 1.36 | 1.36 |

The cause was not traced. Probably more commits miss the next tick, and a leader then shortens its tick, since messages also came sooner. A second try should spare the slower follower, not a fixed one, and keep the tick. It must also keep that follower's vote for a takeover as quick, which the patch does not.

These were only counted:

| Option | Saves | Why not |
|---|---|---|
| Shards in closed triples, so that a node has two fellows and not four | about 100 | It changes every layout, and a dead node's shards fall on two nodes. |
| Clients sample only the nodes that they have lately stopped | up to 110 | A round trip before most stops. [Left out before](resting.md#clients). |
| Nodes send samples unasked | about 45 | A node must hear a client every 3 s, or `key retire` takes it for gone. |
| A gateway opens its prompt lane more seldom | 16 | That is also its clock sample between two rounds. |

Clients' samples still grow with the number of clients whose keys may stop anything. A key that names its targets has none of that.

A pair that has met, and has then been silent for two minutes, takes a clock sample and sends that one message straight. It could add up to 20 a second at 1,000 nodes, by a count. No run was long enough to show it.
