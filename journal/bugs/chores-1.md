# chores-1: a follower's death just before another's seat changed halted the shard

Status: partly fixed

Found by an independent test of the operator's procedures (a model). One follower was killed up to about 200 ms before the leader logged a move of the other's seat, during a drain or a rolling restart. Every stop was then unconfirmed until that node was back.

Cause: the leader took a follower for alive for 200 ms after its last acknowledgement. The member that leaves answers for nothing from that entry on, so only the dead one could commit it.

Fix: the leader hails the follower that stays, and logs the change as the answer arrives.

Open: a death after that answer still halts the shard, as in [chores-3](chores-3.md). With the fix, the script found no halt at any of its seven delays during a drain. With `--restart` it found one at the third, and so did the script of chores-2. Whether that node ended just after its answer, or answered while it was shutting down, is not known. Having a node that has resigned ignore hails was not tried, since one that runs on would be voted out.

Withdrawing the entry was weighed, and not tried. A follower that catches up could see it committed before it sees the withdrawal, and take the seats.

Cost: a move takes one more round trip.

Tests: `moves::no_move_begins_once_the_follower_that_stays_has_died` in `crates/sim/tests/contract`, which fails without the fix, and `testing/bugs/chores/one-death-before-a-move-halts-shard.py`, which is expected to fail with `--restart`.
