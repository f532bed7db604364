# edges-3: a `new_sender()` does queue behind its client

Status: fixed

Found by an independent test of the clients and gateways (a model). Lines of code below are those of 27bd9fb.

- Takes: plain use. The client broadcasts 1.5 MB to 90 actors; a new sender sends *another* actor 20 KB within 60 ms, at the same priority.
- Saw: 5 of 5 `refused: overloaded`, in each of two runs. Control (the same message from a second connection, beside the same upload): 0 of 5.
- Cause: a stream and its window are per shard and track, not per sender (crates/proto/src/stream/post.rs:32; outbound/mod.rs, `make_room`). Payloads over 16 KiB have a track of their own, so a small message beside large ones did pass.

Now each ordinary track has a detour. A client's sender takes it while the usual track is held up by another sender's backlog or large payload. Send order already held across tracks. It costs a client up to twice the window, and there are twelve more tracks in the wire and in the log.

There is one detour. While two senders both have backlogs at one priority and shard, a third waits behind one of them.

The tests are in `senders`. The script is `testing/bugs/edges/new-sender-queues-behind-client.py`.
