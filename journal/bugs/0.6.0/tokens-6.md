# tokens-6: one node's doubt keeps shards that never ran from starting

Status: open

Found by an outside test of the fixes for restores (a model). The tokens caused it. The shards wait for `go-on-without`, with the false reason that their data is missing.

Two of its three ways are mended. A directory that was moved doubts only the shards of its last run, and a kill during a start raises no doubt ([tokens-7](tokens-7.md)).

Left: a node of a new cluster that cannot write to `layouts/` at first. It cannot tell that from a lost volume, and its register then says for good that every shard has run. Refusing to start on an empty directory there was not tried.

Tests in `crates/store/tests/continuity.rs`: `nor_are_newer_shards_in_doubt_in_a_directory_that_was_moved`, and `a_new_node_that_could_not_write_outside_at_first_doubts_no_shard`, which is expected to fail.
