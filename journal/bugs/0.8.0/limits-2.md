# limits-2: a host that has stalled once is sent eighteen times its packets, and stays down after the load has ended

Status: fixed

Found in 0.8.0 by an outside test (a model).

**How it showed.** Of 80 nodes with light traffic, five share a core and are paused for 6 s. Each arriving packet costs that core 220 µs. The host got 660 packets a second in calm and 12,000 during the pause. Ten seconds after both the pause and the load had ended it still got about 7,000, and confirmed next to no stop. On 1,000 nodes some hosts never recovered, and the first node after each sent four times the median.

**Cause.** Each sender paced itself alone, with five separate timers.

- Each stream repeated or asked five times a second, to all three replicas, for up to a minute. Each repeat brought handshakes, pings and two detours.
- The link layer took the silence for a narrow path, and sent nine large probes beside a ping.
- The neighbour that still ran forwarded every repeat and detour, redirected each sender, and campaigned in every tick.
- A new leader called every node that had ever spoken to its shard, at ten datagrams each.

**Fix.** [One back-off for each silent node](../../back-off.md), whose wait grows with the cluster. Repeats, detours and forwarded copies wait for its probe's answer. A path is probed only while its peer is heard, and a new leader's calls are spread.

**Cost.** In a cluster of over 20 nodes, a message that waits through a partition passes up to 1 s after it heals, where it took 200 ms. An `Unconfirmed` outcome becomes final up to 1.4 s after that at 80 nodes, and up to 15 s from 760 on. A replica that hears neither of its fellows campaigns for silence every 50 ms and not every 10. Stops are repeated as before.

**A promise that this broke.** An outcome settles if contact returns a second before it is given up. Probes a second apart could use up that second: of 20 senders among 120 nodes, the eighth already gave up. In its last 1.4 s such an outcome now has its node probed every 400 ms, where it was each second for 2.5 s. Test: `silent_nodes::so_it_does_with_only_the_promised_second_left`. No promise of 0.8.0 names the time in which a waiting message passes after a heal, but for the 3 s in which a client goes round its leader.

The simulator now limits a restarted node's answers to old sessions as a real link does. No test changed for that.

**Tests.** `contract/silent_nodes.rs` counts: with the back-off held at 200 ms, 60 and 240 nodes sent a stalled host 1,358 and 7,102 datagrams a second, and the limit is 250. `paths::a_peer_that_is_away_is_sent_no_probes_beside_each_small_envelope`, and `testing/bugs/run.py limits-2`.
