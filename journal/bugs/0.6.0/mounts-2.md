# mounts-2: a mount that lands while its node starts has its data destroyed

Status: fixed

Found by an outside test of late mounts and restores (a model). It lost a shard for good in 3 of 3 aimed runs. 0.6.0 did so too.

Cause: the store read the bare mount point, and then wrote by path, so empty files replaced the real ones.

Fix: the store reads and writes through a descriptor of the directory that it opened (`pinned.rs`). A start fails if the path has come to name another, and a running node stops as before. `layout.version`, `identity.toml` at a reload of keys, and the lists of clients and keys are still written by path. They hold no turns.

Test: `a_volume_that_comes_while_its_node_starts_or_runs_is_not_written_to` in `crates/store/tests/continuity.rs`.

Cost: one descriptor, and a lookup in `/proc/self/fd` for each file that is opened.
