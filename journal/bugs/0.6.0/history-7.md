# history-7: an actor's first stop to a shard that had moved in another zone was refused

Status: fixed

Found by an outside check of a record under faults (a model). With the shard's first nodes switched off, a stop of 100 ms was refused, and the first brake came 0.5 to 1.2 s later.

Cause: a leader told only its own zone and its clients of a move. Others searched once a message was overdue, asking one node for 250 ms at a time, dead or not. The answer then waited for two ticks.

Fix:

- A leader tells the other zones' nodes too (`shard/afar.rs`): 80 a second until each has been told twice, and then one a second for as long as the shard is away from its first nodes.
- A node that missed that, being cut off, asks the whole zone at once as it repeats a stop for the third time. Default stops do not, since 1,260 gateways would all do so in an outage.
- A sender at the wrong node is answered on the prompt lane.

The search alone would not do. It takes three repeats and two handshakes, which leaves too little of 20 ms.

Test: `finding::an_actor_s_first_stop_finds_a_shard_that_has_moved_in_another_zone` and `so_it_does_soon_if_its_node_was_cut_off_while_the_shard_moved` in `crates/sim/tests/contract`.

Cost: a node that leads a moved shard comes to have a session with every node, and sends one more datagram a second for each such shard.
