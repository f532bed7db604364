# tokens-7: a kill during a start made the directory a copy

Status: fixed

Found by an outside test of the fixes for restores (a model). If it hit two nodes, every machine stopped. 0.6.0 did that too.

Cause: a start replaced `started`, and then the note of its creation time. In between they disagreed.

Fix: the note is removed first. Any doubt is on disk by then.

Test: `a_start_that_ends_between_the_file_and_its_creation_time_raises_no_doubt` in `crates/store/tests/continuity.rs`.

Cost: none.
