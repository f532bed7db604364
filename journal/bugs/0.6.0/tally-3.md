# tally-3: a delivered message ran again when a paused node woke

Status: fixed

Found by an outside test of the core (a model). One node of three was paused for 100 s. A message with a deadline of an hour was delivered within 0.2 s, and ran again when that node woke. Both turns counted, and nobody was told.

Cause: once a client has heard of all its messages, the shard forgets its stream after about 85 s, since the client will repeat nothing. But a copy need not come from the client. The woken node found one in its socket and passed it on.

Fix: a client dates each frame of a track with far deadlines, to the second. A leader that has no record of the stream ignores a frame that may be over 10 s old. No stream is forgotten that soon after the last frame with any of its messages was made. Messages on other tracks have expired by then.

| Option | Why not |
|---|---|
| Keep each stream until its last deadline | A program that connects for each message would leave a row for each, for a day. |
| Limit the age of each hop | A copy can also grow old in a paused node's memory. |

Test: the two in `crates/sim/tests/contract/stale_copies.rs`.

Cost: one byte in each frame of messages, and up to five in such a client's.
