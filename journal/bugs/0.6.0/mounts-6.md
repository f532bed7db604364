# mounts-6: one late mount keeps shards that never ran from starting

Status: fixed

Found by an outside test of late mounts and restores (a model). New shards waited for data that never was, in 4 of 4 runs. It is another way to [tokens-6](tokens-6.md).

Cause: each start noted all of the layout's shards beside its token, as if they had run.

Fix: the count rises only when the node's register says that a later shard has run, or before the node first writes for one.

Test: `a_start_alone_does_not_say_that_new_shards_have_run` in `crates/store/tests/continuity.rs`.

Cost: that first write waits for two syncs, once in a run.
