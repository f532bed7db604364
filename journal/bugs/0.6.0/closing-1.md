# closing-1: two late mounts halt a busy shard

Status: limit, for two deaths within 0.1 s of a move and then two late mounts

Found by an outside check of clients' records (a model), and shown on real nodes in 4 of 4 runs. Both followers start on bare mount points, and then again on their intact volumes. The leader runs on, and gets one message meanwhile. With all three up, stops stayed unconfirmed until `go-on-without FOLLOWER --accept-loss`.

Cause: after a bare start the real volume counted as a copy, though it lacked nothing. Two copies are a restore, and since the fix of [mounts-3](mounts-3.md) that waits if the third member has any later entry. Shards that did start held their machines for the same reason.

Fix: the file outside [remembers the directories that its node has left](../../continuity.md#a-volume-that-returns). One that returns as it was left is a copy only in the shards of which the node has taken an entry elsewhere. The rule of mounts-3 is unchanged.

An outside test (a model) then killed nodes just after a stop, rolled their volumes back, and started them once on bare mount points. The volumes passed for whole, since that start had wiped the note of [the last stop](tokens-1.md). That note is now remembered with the token.

The test on real processes then halted in 15 of 120 runs, with 24 at once on nine cores. Only the shards that the file outside lists as logged can return whole, and a thread added them up to 100 ms after their first entry. Followers that died so soon after a shard began came back as copies of it. Slowness hid that: an earlier build passed 60 of 60 with 20 at once on two cores. New shards are now listed by the write that already precedes their first record, and 360 of 360 runs pass.

A shard that has just moved to a node is still listed by the thread. If the node dies within those 100 ms and then starts without its volume, that replica counts as a copy, which is the safe side. A wait for that note was not built, since it would hold up the node's stops during a failover.

Tests: `two_nodes_that_start_before_their_volumes_need_no_order_once_they_have_them` in `crates/tidegate/tests/commands`, on real processes. `a_volume_that_comes_late_is_a_copy_only_in_the_shards_that_were_held_elsewhere` and the five after it in `crates/store/tests/continuity.rs` add repeated bare starts, the upgrade, crashes, and volumes that must not pass.

Cost: after a node has changed directories, its first entry of each shard waits for one sync in `layouts/`.

What is left makes the shard wait for an order, and loses nothing. The manual lists it among the ways in which a shard halts.

Checked once more: this is a trade, and no proof. A learner could wait for the note before it is seated, which would hold up no stop. That was not built, since the halt takes four faults, two of them within 0.1 s of a move.
