# recovery-8: a client that is cut off from only the leader gets no answers or ordinary commands, and a new one's sends never run

Status: open

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: hang.
- Seen: in a cut of 23 s, a running client's 20 sends were delivered but its questions got no answer. A new client's 20 sends were all `Unconfirmed`. A gateway got 0 of 20 lifts, and no signal. `status` exits with 0. 3 of 3 runs; the control, a cut from a follower, passed 2 of 2.
- Cause: followers pass on a client's grant only with safety messages (`crates/proto/src/shard/watching.rs:92`), and the leader ignores a client without one (`leader/admission/mod.rs:96`). Ordinary messages to a client go only straight from the leader (`stream/outbound/frames.rs:264`).

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/recovery/cut-from-leader.py`.
