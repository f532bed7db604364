# vault-8: a change that was rehearsed on a trial restore was applied to the real cluster

Status: fixed

An outside test found it, in 2 of 2 runs. With half of the trial's nodes started, `layout` there printed the real addresses, and `apply` took a rule out of the real cluster.

**Cause.** `restore` stored the backup's addresses. Those of the cluster file were only an edit, which needs a majority.

**Fix.** `restore` [writes the file's addresses into the layout](../../refounding.md#addresses), and clears the former places of each node that moves.

**Cost.** None.

**Test.** `a_trial_with_too_few_nodes_to_vote_has_none_of_its_originals_addresses`, in `commands/backing_up.rs`.
