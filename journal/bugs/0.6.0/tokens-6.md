# tokens-6: one node's doubt keeps shards that never ran from starting

Status: fixed

Found by an outside test of the fixes for restores (a model). The tokens caused it. The shards wait for `go-on-without`, with the false reason that their data is missing.

It had three ways. A directory that was moved now doubts only the shards of its last run, and a kill during a start raises no doubt ([tokens-7](tokens-7.md)).

The third was a node of a new cluster that cannot write to `layouts/` at first. It cannot tell that from a lost volume, and its register then said for good that every shard has run.

Fix: with an empty directory, no token outside and no way to write one, the node does not start, and says why. To serve there would bring back [admitted-3](admitted-3.md). To doubt only in memory would not do, since the other nodes copy its register.

Tests: `nor_are_newer_shards_in_doubt_in_a_directory_that_was_moved` and `a_new_node_that_cannot_write_outside_is_refused_and_later_doubts_no_shard` in `crates/store/tests/continuity.rs`. On real processes, `a_node_that_can_keep_no_copy_of_the_layout_is_troubled_and_refuses_a_change` begins with that start.

Cost: such a node is down until it has a place for its token.
