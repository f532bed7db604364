# A restarted node recalls its gateways

Only a client can open its session, and an idle gateway speaks once a second. A node was ready 0.2 s after its start. So
a rolling restart by the manual could replace all three replicas between two rounds. Stops were then `Delivered` while
the gateway got no signal for up to 0.63 s, in 3 of 3 runs of twelve rounds. The gap was known for three nodes that
restart together, and nobody had seen that the usual procedure is that case.

| Option | Why not, or what it covers |
|---|---|
| Rounds every 100 ms | Ten times the idle packets on each radio, and the gap is only shorter. |
| A node says goodbye as it stops | Nothing for SIGKILL or a crash, and the gateway must then poll. |
| The other replicas tell the gateway of a restart | Nothing when all three restart together. |
| The gateway's address in the log | A write and a quorum for each change of address, and no shard that still waits could use it. |
| **The node lists its clients' sessions, and tells each at its start that the session is unknown** | Chosen. The datagram exists already, as the answer to a dead session. It needs no peer, no quorum and no sync, and helps senders too. |
| **Not ready while an attached gateway has yet to call** | Chosen as well. It makes the manual's procedure safe where the list is lost, as with an empty disk. A dead gateway costs 1.5 s. |

The first three were weighed and not built.

The list is written in place by a thread of its own. A rename would make ext4 flush, beside the syncs of stops. A wrong
line costs seven datagrams of five bytes. Calls go 64 to a tick, since each brings a handshake.

Looking for the same gap elsewhere found a seat's move. The gateway was told the new route at once, but spoke to the new
member only in its next round. It now greets a new member, and a new run of an old one, at once. I first wrote that test
as three drains together, expecting a deaf gateway. That cannot show it, since the three
moves took about three seconds. The test now cuts the gateway off from the old members.

## Figures

Real processes, on a shared machine at a load average of 50 to 90 on 32 cores. The figures before are from five cores.

| | Before | After |
|---|---|---|
| Three nodes, twelve rounds, a stop every 10 ms: longest wait for a signal after a delivered stop | 630 ms | 12 ms, of 3,863 stops |
| Nine nodes, three rounds, a 20 ms stop every 25 ms: longest run of stops not braked | | |
| SIGTERM, next at `is ready` | 0.55 s | 0 of 3,681 |
| SIGKILL, next at `is ready` | 0.55 s | 0.02 s, 1 of 5,391 |
| SIGTERM, without waiting | 0.55 s | 0.03 s, 2 of 2,466 |
| SIGKILL, without waiting | | 0.33 s, 109 of 1,872 |

Each is one run. In the last, all three replicas of a shard are down together, and stops were unconfirmed for longer,
0.40 s. The two mechanisms were not measured apart.

At first I left the simulator without the recall, and the swarm promptly found a deaf gateway after a planned stop of a
whole zone, in seed 88000713. It now models the list, and loses that with the power or the disk.

Left: three replicas that restart together, none with its list, wait for the gateway's round as before.
