# chores-1: a follower's death just before another's seat changed halted the shard

Status: fixed

Found by an independent test of the operator's procedures (a model). One follower was killed up to about 200 ms before the leader logged a move of the other's seat, during a drain or a rolling restart. Every stop was then unconfirmed until that node was back.

Cause: the leader took a follower for alive for 200 ms after its last acknowledgement. The member that leaves answers for nothing from that entry on, so only the dead one could commit it.

Fix: the leader hails the follower that stays, and logs the change as the answer arrives.

With only that fix, a rolling restart still halted a shard at one of seven delays. Now a node that has resigned says so in its answer, and no change is logged on it. One that is told to stop within 200 ms of an answer or a change stays for that long. A [learner](../learner.md) has copied the shard by then, so that is enough. A node that is killed in those milliseconds is [chores-3](chores-3.md).

Withdrawing the entry was weighed, and not tried. A follower that catches up could see it committed before it sees the withdrawal, and take the seats.

Cost: a move takes one more round trip.

Tests: `moves::no_move_begins_once_the_follower_that_stays_has_died` in `crates/sim/tests/contract`, which fails without the fix.
