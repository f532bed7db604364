# vault-1: after a restore, a node that returned late undid every `apply` since

Status: fixed

An outside test found it, in 7 of 7 runs. The backup had version 1, the lost cluster version 7, and the restored cluster had counted on to 4. A fourth node then brought version 7 back. A new rule was dropped, or new clients lost the cluster.

**Cause.** A restore gave the data a new identity, but versions were ordered by their numbers alone, and those were used again.

**Fix.** A restored node [votes for no number below the restore's id](../../refounding.md), and proposes a version with that number. A node keeps the revocations of a version that it replaces.

**Cost.** Version numbers have ten digits after a restore. A newer layout that only a late node has now loses. If that had further actors, the node refuses to start until its directory and its files in `layouts/` are deleted.

**Test.** `no_change_after_a_restore_is_undone_whatever_past_each_host_has`, in `contract/layouts.rs`, and `a_node_that_returns_late_undoes_no_change_since_the_restore`, in `commands/backing_up.rs`.
