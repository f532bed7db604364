# history-2: after two nodes were replaced, one death made an idle button's stop brake nothing

Status: fixed

Found by an outside check of a record under faults (a model). The button started after the replacements. It knew only the third of the cluster file's nodes, a follower, and that one died.

Cause: only a leader told clients of new seats, and only those in session with it. The client searched only once all three of its nodes were silent.

Fix: any seated replica of a shard that has moved tells a client as its session begins. A client whose key names its targets also has each route confirmed every 4 s by a replica that serves, so no lost datagram and no replaced node that still runs leaves it with an old one. It keeps in touch with whichever nodes the route has. A key for everything is in session with every node already.

Test: `finding::an_idle_button_that_knew_only_one_follower_outlives_it` in `crates/sim/tests/contract`, and `testing/bugs/reaching/renewed-shard.py` in CI.

Cost: one small question and answer in 4 s for each shard that a key names, and four a second while that shard has no quorum.
