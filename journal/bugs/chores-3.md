# chores-3: one death while a seat changes hands halts the shard

Status: partly fixed

Found by an independent test of the operator's procedures (a model). The leader was killed while a drain's newcomer copied 48 MiB. Stops were unconfirmed until it was back, and `go-on-without` refused to act. Nothing was lost.

Cause: from the entry that changes a seat until the newcomer has caught up, only the two members that stay count. No replica had restarted, so none named the dead one.

Fix, for the refusal: that of [chores-2](chores-2.md). `status` names the node, and `go-on-without` ends the halt.

Fix, for the copy: a [learner](../learner.md) makes it while the old member still counts.

Open: both members that stay are still needed from the entry until the newcomer has recovered. That takes 5 ms in the simulator, whatever the shard's size. On an overloaded machine, one of nine kills that were aimed at a drain's changes still halted a shard. Closing it needs joint consensus. Going on without an order is not safe, since the survivor cannot tell a dead member from one that is cut off with a newcomer that has caught up.

A way without joint consensus has been designed, and not built. The newcomer starts lost, and so needs both others. But the member that leaves is alive, and knows what its seat has promised:

1. The leader logs that the newcomer will take the seat. The old member still counts. Any recovery that finds this entry must also hear the newcomer.
2. Once both members that stay have that on disk, the old member stops for good. It sends its term and its last position to one run of the newcomer.
3. The newcomer is healthy as soon as its log holds that position.

Any one death then leaves two that can serve. That replaces the first and third of the four rules in `replication/seats.rs`, on which the roll call and tenures rest too, so it must hold in `testing/model` first. The bug costs time, and no answer is wrong.

Tests: `moves::a_shard_that_one_death_halts_during_a_move_names_that_node_and_goes_on_without_it_on_an_order` in `crates/sim/tests/contract` kills either member at 32 moments of a move. It requires that some of them halt the shard. `healing::no_death_during_a_copy_loses_a_stop` covers the copy.

The swarm finds it too, as a late report: seed 1009100257 at 9d3b4184 ([swarm-4](swarm-4.md)).

Test, expected to fail: `moves::no_death_just_after_a_move_halts_the_shard` in `crates/sim/tests/contract`.
