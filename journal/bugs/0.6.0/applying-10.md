# applying-10: `layout` printed a file that was not in force

Status: fixed

Found by an outside test of changing a cluster (a model). It lacked a retirement and a setting that had been applied.

Cause: the merge changed the version's head, and kept the old file's text.

Fix: it edits the text too, and keeps its comments.

Test: `an_edit_of_old_files_keeps_all_that_was_applied_and_layout_prints_the_result` applies what `layout` prints, and demands that nothing changes.

Runs: The finder's script and its control each passed once on real processes.

Cost: nodes link `toml_edit`.
