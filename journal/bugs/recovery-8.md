# recovery-8: a client that is cut off from only the leader gets no answers or ordinary commands, and a new one's sends never run

Status: fixed

Found by an independent test of recovery (a model). Lines of code below are those of 27bd9fb.

- Kind: hang.
- Seen: in a cut of 23 s, a running client's 20 sends were delivered but its questions got no answer. A new client's 20 sends were all `Unconfirmed`. A gateway got 0 of 20 lifts, and no signal. `status` exits with 0. 3 of 3 runs; the control, a cut from a follower, passed 2 of 2.
- Cause: followers pass on a client's grant only with safety messages (`crates/proto/src/shard/watching.rs:92`), and the leader ignores a client without one (`leader/admission/mod.rs:96`). Ordinary messages to a client go only straight from the leader (`stream/outbound/frames.rs:264`).

Fix: the detours that two leaders already had now also join a leader and a client (`net/client_ways.rs`). Each end pings the other once something is overdue. If that stays unanswered, every frame that only a leader can say or take also goes through up to two followers, with the client's grant. A peer that is still heard gets no copies unless its own pings or detours show that the link fails one way, so a slow leader's load is not tripled.

What failed first: a gateway that could be heard and could not hear had nothing to send round, so its leader never learned. Its pings now tell. And in the simulator each call of a deaf client began a session, which cleared it; now only a new run or the answer to a ping does.

Tests: `reach::*` in `crates/sim/tests/contract`, with the cut both ways and each one way. Script: `testing/bugs/recovery/cut-from-leader.py`.

Cost: finding the cut takes up to 3 s, in which messages with short deadlines can miss. Then each takes a further hop. The wire has new frames.
