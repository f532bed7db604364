# drill-2: `peak-equipment` collapses on 32 cores

Status: open

Found by the project's own drills. In one whole run of 27bd9fb, 76% of stops braked, with 22,704 `lost_brake` and 8,251 `late_report`. Most stops failed in the last minute, when the whole machine was starved. Real-time threads and the drill's own records are suspects. One source of `lost_brake`, overload-7, is fixed; the drill has not been run since.

A later whole run of d519248 did not collapse. It braked 99.65% of stops, with 268 `lost_brake` and 910 `late_report`. With the fix of [drill-8](drill-8.md) it was 99.92%, 7 and 379, but the host withheld less from that run.

A collapse can be had at will. Raise `PRIORITY` in `crates/node/src/light.rs` to 2, so that gateways go ahead of nodes: three runs of 15 s then braked no stop, and the machine stayed full after the load had ended. So the gateways' own traffic is the main suspect. Each late stop opens 63 trips. With its replicas silent, a gateway sent 59 to 69 datagrams a second, against 16 in the calm, and took over three times the processor time, at real-time priority. It repeats its word every 100 ms and its handshakes every 200 ms, and never backs off. Their share of a collapsed machine was not measured, and `peak` has [collapsed](drill-1.md) with no gateways. Backing off is the next thing to try.

Two fixes failed, and neither was kept:

- Stops and gateways at a higher priority than nodes that only starve, which were also raised less often. It braked a few more stops on four cores. On 32, all three runs collapsed, and none of the old code's did.
- A ration of real-time processor time for nodes that share a host. It showed no gain in one run, and did not prevent the collapse above in two.

A wrong guess was that the client loses its priority while it queues for a core. A trace showed that this hardly ever happens.

After the later fixes of [drill-1](drill-1.md), three runs of 10 s with no fault confirmed 97.9% to 99.8% of stops. Just before those fixes, two confirmed 98.9% and 99.5%, and one collapsed, with 4.2%, while the host withheld most. That run had 24,903 default stops, and the other five 30 to 527. A gateway asks for one about every second for each trip that stays open, and each is safety work that no node may refuse for its load. So they are a further suspect. No back-off was built, for lack of time, and nothing shows that a collapse would now end.

Test, expected to fail: `testing/bugs/run.py drill-2`.

The suspicion was right: [default stops were the loop](../crowded-hosts.md#four-loops), and they now back off. The whole drill has not been run since.

Nodes also [took gateways' rounds for stops](../needless-raises.md), which is fixed. On 32 cores of AMD's family 25, the plain build still carries only 185,000 to 250,000 a second. A bad spell of 33 s in one whole run was [very probably the host's](../withheld-cores.md).
