# known-27: one key can use up a node's room for envelopes and a shard's room for outcomes

Status: fixed

Found by an outside reading of the manual and the journal (a model). Neither room was shared out by key. A few thousand connections that acknowledge nothing make other clients' messages of that priority and below wait. The same mistake for sessions was [admitted-23](admitted-23.md).

Fix, for envelopes: when a lane is full, the key or node that holds the most loses its oldest. Before, the oldest of all went.

Fix, for outcomes: large streams could never use the last third of the room, but any number of small ones could. A key now gets more of that only while it holds less than is free. No one key counts against that third, or a control key would still shut out bulk. Keys are counted only once room is short, so a calm shard pays one test for each visit.

A new swarm of keys then found a third way, in 5 of 6 short runs. Followers took the crowd's stops, for which the leader had no room, for signs of its death. They deposed it over 300 times, and then rested for so long that new rules waited 14 s. A stop of a key that holds a quarter of a share in a crowded shard now causes no takeover. A silent leader is still replaced.

Each key could still take half of what was free, so a few dozen together shut out stops and the operator, both from that room and from a node's sessions. Thirty such keys also deposed leaders again. Each key now has 64 sessions and about 2,000 outcomes whatever the others hold, and followers go by what a leader would allow the key. Only the cluster's secret makes keys, so that is still bounded. A reserve for safety keys would not do, since the crowd may have those.

Not changed: messages that wait behind a lost one are still limited by stream. Their senders repeat what is dropped, and no harm was shown.

Tests: `a_key_whose_envelopes_stay_incomplete_costs_no_other_sender_one` in `crates/link/tests/link`, and `keys.rs` in `crates/sim/tests/contract`. The test that was expected to fail gave each of its 100 clients a key of its own, since the simulator had no other. They now share one. The cases with many keys each failed before the second fix.

Cost: clients that share a key also share its room. Each key can add 64 KiB to a full shard, and 64 sessions to a full node.
