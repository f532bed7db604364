# swarm-9: a simulated gateway heard nothing for up to 2 s after its replicas restarted

Status: fixed

The swarm called it `lost_brake`, on seeds 291 and 387 at 37a9d457, and on 27, 291 and 345 with the first form of [the rule for stops](../../every-stop-brakes.md). Later commits shifted all four, so we traced the first two at 37a9d457, printing every packet to and from a client.

| True time, s | Seed 291 | Seed 387 |
|---|---|---|
| Packets are held up for tens or hundreds of ms | 3.61 | 4.43, 5.05 |
| All of the shard's nodes lose power, and restart | 4.69 | 5.08 |
| The gateway asks on the safety lane, in its old sessions | 4.73, 5.23, 6.23 | 5.08, 6.01 |
| It begins a handshake, which takes under 1 ms | 6.73 | 6.41 |

So the gateway did speak in time, and the nodes dropped what it said. A real node answers a datagram of an unknown session, and the client's link then begins a handshake by itself. It also keeps its list of clients through a power cut, since [admitted-11](../0.6.0/admitted-11.md). The simulator did neither. That left only the client's own doubt of a silent node, which is meant to be slow where links seem to queue. We take the earlier jitter to be why it was slow here: it is what makes the test below fail.

| Option | Result |
|---|---|
| Let a gateway call a silent replica at once, whatever the queues | Not built. Real links gain nothing, and on a full link a thousand gateways would each add three handshakes a second. |
| Keep the simulated list through a power cut | Both seeds pass. But a real list can lack the last 20 ms, or go with the disk, and the swarm would test that far less. |
| **A simulated node answers an old session on the safety lane** | Chosen. It is still less than a real node does, and the checker's bound is as it was. |

Our first guess was the lost list alone. It explains one second, which the checker allows, and not two.

Tests: `swarm_of_stops::cases::a_gateway_finds_restarted_replicas_in_one_round` in `crates/tidegate/tests/turns` fails without the answer. `runs::a_restarted_node_provokes_a_handshake_with_its_first_answer` in `crates/link/tests/link` shows that the real link gives it.

Seed 975 failed in the same search, but has another cause: two groups were accepted and then missed as `votes_missing`.
