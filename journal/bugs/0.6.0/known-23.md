# known-23: a container that restarts with another inner address stays out

Status: open

Found by an outside reading of the manual and the journal (a model). Behind published ports, its host can go on forwarding to the old address until `conntrack -D -p udp`. Peers report `node_misrouted`. A fixed `--ip`, or the host's network, avoids it.

Two fixes were weighed. Peers could answer the node at the port that its packets come from. But only the process that holds the configured ports may complete a handshake, which keeps two runs of one node apart, and clients that had spoken to it would still not reach it. Or every peer and client could fall silent until the host forgets, which takes minutes in which a node that returns is not called.

The first was then tried, in one line, and the test below got its session. It was not kept, since any second process under that node's name would get one too. While the real node is out of one peer's reach, its two peers would then each commit with another process. That is by reading.

Test, expected to fail: `a_node_whose_published_ports_lead_nowhere_gets_a_session` in `crates/link/tests/link`. It models the host, and runs no container.
