# edges-3: a `new_sender()` does queue behind its client

Status: open

Found by an independent test of the clients and gateways (a model). Lines of code below are those of 27bd9fb.

- Takes: plain use. The client broadcasts 1.5 MB to 90 actors; a new sender sends *another* actor 20 KB within 60 ms, at the same priority.
- Saw: 5 of 5 `refused: overloaded`, in each of two runs. Control (the same message from a second connection, beside the same upload): 0 of 5.
- Cause: a stream and its window are per shard and track, not per sender (crates/proto/src/stream/post.rs:32; outbound/mod.rs, `make_room`). Payloads over 16 KiB have a track of their own, so a small message beside large ones did pass.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/edges/new-sender-queues-behind-client.py`.
