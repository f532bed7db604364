# clients-2: with seeds, `send` called a stop that left 3 s late delivered and braked in time

Status: fixed

An outside test showed it in 3 of 3 runs. With the cluster file, the same run printed `late_ms` and failed.

**Cause.** `send` read the clock, and began to read its input, only after it had the layout. With seeds that waits for a node.

**Fix.** It does both first. So a resume that waited for the seeds is dated correctly too.

**Cost.** The time to read the cluster file now counts towards `late_ms`.

**Test.** `a_stop_is_dated_before_its_layout_and_key_are_loaded` in `crates/tidegate/tests/commands/reaching.rs`.
