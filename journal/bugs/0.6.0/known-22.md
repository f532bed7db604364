# known-22: a node that missed a shared rule's removal and return does not start

Status: open

Found by an outside reading of the manual and the journal (a model). The rule came back with other keepers while the node was down. Its `keepers.txt` then refused the rules in force, and only an empty directory mended that.

Cause: the node compares its rules with the last that it ran, and takes the two steps that it missed for one edit that moves keys.

Fix, in part: a node that starts from seeds has an agreed version, whose steps the other nodes have checked. It now skips the comparison, unless its program has changed too, since handlers can also move keys.

What is left: a node that starts from the newest files is still refused, and is told to start from seeds once. Before it has heard another node, it cannot tell those files from the edit that the check exists to refuse. Moving the check to the vote on that edit would mend it, and was not tried.

Test: `a_node_that_missed_a_shared_rules_removal_and_return_starts_from_seeds`, on real processes. It shows the refusal that is left, and the start from seeds.

Cost: none.
