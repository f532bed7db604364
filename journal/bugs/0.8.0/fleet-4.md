# fleet-4: a restart with an edit of an old file undid a move, and brought a retired endpoint back

Status: fixed

Found in 0.8.0 by an outside test (a model), in 4 of 4 runs. `apply` had moved a machine. At a later full stop someone added an unrelated set to the nodes' old files. `status` was healthy, the yard's stop succeeded, and the machine that had been moved there drove on.

**Cause.** The merge of a node's files knew old actors only if that whole part was unchanged. With any other edit, the file's sets and `[[retired]]` entries replaced the agreed ones.

**Fix.** [Only `apply` changes a layout](../../only-apply.md), which also says what that costs. `apply --full-stop` refuses a file that takes a retirement back.

**Tests.** `testing/bugs/run.py fleet-4`, whose control now uses `apply --full-stop`. In `commands`, `an_edit_of_old_files_changes_nothing_that_was_applied`. The swarm `every_process_runs_only_what_a_command_has_applied_and_every_node_starts`.
