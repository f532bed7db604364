# applying-8: an edit of one setting brought back another

Status: fixed

Found by an outside test of changing a cluster (a model). `takeover_delay` went back to 500 ms with an edit of `shard_memory_mib`.

Cause: one digest stood for three settings, and one for all the rules.

Fix: there is one for each setting and each synchronizer.

Test: `own_files::nodes_serve_only_agreed_rules_and_no_edit_changes_what_it_does_not_touch`, and `an_edit_of_old_files_keeps_all_that_was_applied_and_layout_prints_the_result`.

Runs: The finder's script and its control each passed once on real processes.

Cost: a rules file that had to be merged loses its comments.
