# strain-5: a flood of bulk starves control messages and turns of over 40 KiB

Status: fixed

Found by an outside test under stress (a model), on real processes. With syncs of 2 ms, no control message of 60 KB got through in 900 ms, while 76,000 bulk messages did.

Cause: pieces were logged only while under half of the log's allowance was uncommitted. Bulk may fill 60%, and is admitted earlier in each step.

Fix: three pieces, or eleven on a planning shard, may be uncommitted beside any other work. That is the pace at which large turns are planned. A normal or bulk payload has that room only within its priority's share. A list of timers had the same limit of half, and now has normal's share. It goes before admission in each step, so that is enough.

To give pieces their priority's whole share was not tried, since a stop would then wait for twice as many bytes beside every large turn.

Test: `floods::large_control_messages_pass_a_flood_of_bulk` in `crates/sim/tests/contract`, beside bulk and beside normal messages. Without the fix none of ten gets through. The change for lists of timers has no test of its own.

Runs: the case that found it, once each with one core for each node. Under 0.6.0, none of 15 payloads and 4 of 10 turns were confirmed in time. Now all are, in at most 27 ms. Both runs delivered about 81,000 bulk messages.

Cost: beside a flood, a stop can wait for 72 KiB more to commit.

Still open of this kind: [waiters-7](waiters-7.md).
