# clients-7: a client whose key names its targets gets no message from actors on other nodes

Status: fixed

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: `next_reply`. Kind: broken promise.
- Takes: six healthy nodes. An actor passes its sender's address to one in another cell, which sends the result to the client.
- Saw: 3 of 3 such messages never came, and their senders were told `Unconfirmed`; those from the same cell came. Control (`--any-target`): 6 of 6 came.
- Cause: the client opens sessions only with its targets' replicas (crates/proto/src/client/contacts.rs:113), and a node cannot open one with a client (crates/link/src/link.rs, `connect`).

Fix: a leader that has a message for a client with no session asks every node who hears that client, and sends the message through one that does. The client then calls the leader, so later ones go straight. It shares the detours of [recovery-8](recovery-8.md). Having every such client keep a session with every node was rejected: a stop button's cost would grow with the cluster.

Test: `reach::a_client_whose_key_names_its_targets_hears_from_an_actor_in_another_zone`. Script: `testing/bugs/clients/reply-from-another-cell.py`.

Cost: the first message takes three further hops. For a client that has ended, a node asks all others every 2 s until its messages have expired.
