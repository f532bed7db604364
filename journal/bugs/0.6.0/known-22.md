# known-22: a node that missed a shared rule's removal and return does not start

Status: fixed

Found by an outside reading of the manual and the journal (a model). The rule came back with other keepers while the node was down. Its `keepers.txt` then refused the rules in force, and only an empty directory mended that.

Cause: the node compares its rules with the last that it ran, and takes the two steps that it missed for one edit that moves keys.

Fix: a node that starts from seeds has an agreed version, whose steps the other nodes have checked. It now skips the comparison, unless its program has changed too, since handlers can also move keys.

A node that starts from files, and whose record refuses them, now asks the other nodes for the newest version. It starts if that keeps every shared rule where its files would. If no other node runs, it is refused until one does: alone it could serve nothing, and cannot tell those files from the edit that the check exists to refuse.

Rejected: moving the check to the vote. A mistaken edit would then start every node, and be noticed only in `status`.

Test: `a_node_that_missed_a_shared_rules_removal_and_return_starts_from_seeds_or_files`, on real processes, which fails without the fix. It also shows that a true move of keys is still refused.

Cost: that refusal takes 2 s if no other node runs.
