# clients-7: a client whose key names its targets gets no message from actors on other nodes

Status: open

Found by an independent test of the clients (a model). Lines of code below are those of 27bd9fb.

- Promised: `next_reply`. Kind: broken promise.
- Takes: six healthy nodes. An actor passes its sender's address to one in another cell, which sends the result to the client.
- Saw: 3 of 3 such messages never came, and their senders were told `Unconfirmed`; those from the same cell came. Control (`--any-target`): 6 of 6 came.
- Cause: the client opens sessions only with its targets' replicas (crates/proto/src/client/contacts.rs:113), and a node cannot open one with a client (crates/link/src/link.rs, `connect`).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/clients/reply-from-another-cell.py`.
