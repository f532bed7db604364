# clients-13: on a large cluster, an operator's command with an earlier file leaves out added shards, and succeeds

Status: fixed

An outside test (a model) found it in 0.8.0. With 100,000 actors the newer layout took over half a second to fetch. `release restart` with the earlier file then left an added shard held, and exited with 0, in 5 of 5 runs. `drain` did likewise.

**Cause.** An operator's command waited 500 ms for the layout, and then fixed its list of shards.

**Fix.** It waits for up to its `--timeout`, and otherwise fails. `release`, `drain`, `undrain` and `replace` list the shards again after their survey, and so does `release_restart` in Rust and Python. [Complete reads](../../complete-reads.md) has the rule and its cost.

**Test.** `testing/bugs/run.py clients-13`.
