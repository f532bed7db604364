# admitted-3: nodes that start before their volumes begin anew, and overwrite the real data

Status: fixed

Found by an outside test of admitted bugs (a model). A stopped machine drove, and a rolling restart with the volumes then replaced each good copy, in 4 of 4 runs.

Cause: nothing outside a directory said that its node had run.

Fix: a node keeps a [token](../../continuity.md) outside. With that beside an empty directory, it says that every shard has run, so none starts anew.

Test: `nodes_that_start_before_their_volumes_wait_and_overrule_nothing` in `crates/tidegate/tests/commands`, on real processes.

Runs: the case passed with one zone, with two, and as its control, once each.

Cost: starting afresh takes deleting `layouts/`. A volume that returns counts as a copy, so machines need a resume.
