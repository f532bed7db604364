# losses-7: one shard's diverged log ended its whole node, at each start

Status: fixed

Found by an independent test of restores (a model). "shard 0 cannot apply its leader's entry". See `testing/bugs/losses/one-diverged-shard-ends-node.py`.

Cause: the logs had diverged as in [losses-6](losses-6.md), and the failure was a panic on the node's thread. An unreadable snapshot and a second leader in one term were panics too.

Fix: the logs no longer diverge. If an entry still does not fit, that replica alone sets its log aside, reports `replica_unreadable`, and recovers as a blank one. An unreadable snapshot is reported and fetched again.

At first, a node that restarted while such an entry was still on its disk refused to start, with all its other shards. Now the start sets that one log aside too, and likewise for a snapshot that cannot be read.

Test: `histories::a_follower_whose_state_an_entry_does_not_fit_fetches_the_shard_anew`, and `a_node_that_restarts_on_such_an_entry_or_snapshot_does_so_too`.

Cost: none.
