# vault-1: after a restore, a node that returned late undid every `apply` since

Status: fixed

An outside test found it, in 7 of 7 runs. The backup had version 1, the lost cluster version 7, and the restored cluster had counted on to 4. A fourth node then brought version 7 back. A new rule was dropped, or new clients lost the cluster.

**Cause.** A restore gave the data a new identity, but versions were ordered by their numbers alone, and those are used again.

**Fix.** A version [names its restore](../../refounding.md#numbers), which is compared first. No node takes a version from a later restore than its own, so a trial cannot overrule its original.

**Cost.** A node with an empty directory and a copy in `layouts/`, or one that has just been restored, asks the others before it starts. That takes up to 0.3 s if none answers. A late node that is emptied, and not restored, no longer brings its newer layout along.

**Tests.** `testing/bugs/run.py vault-1`. In `contract/layouts.rs`, `no_change_after_a_restore_is_undone_whatever_past_each_host_has` and the three after it. In `commands`, `a_node_that_returns_late_undoes_no_change_since_the_restore` and `a_spare_from_a_trial_takes_the_layout_of_the_cluster_that_it_joins`.
