# tokens-1: a volume that is rolled back to a snapshot of a running node goes unnoticed

Status: open

Found by an outside test of the fixes for restores (a model). **A stop from after the snapshot is lost, and its machine drives,** unless the directory is marked by hand. It is the rest of admitted-1.

Cause: a token is drawn only at a start, so every snapshot from the latest run matches it.

No fix has been tried. A new token at each clean stop would cover a planned rollback. After a kill, the file outside would have to follow the log, at least for each stop.

Test, expected to fail: `a_volume_that_went_back_within_one_run_is_in_doubt` in `crates/store/tests/continuity.rs`.
