# outside-1: a cluster took its neighbour's layout, and lost a rule

Status: fixed

Found by an outside test of saved files and deployments (a model). Two clusters had their keys in one directory. `apply` took a rule out of one, and after a restart the other delivered an unlocked lift.

Cause: the copy of the layout was named by the node alone, and the higher number won.

Fix: it is kept in `layouts/CLUSTER.MARK/`, by the name and key mark that identify a data directory. A copy that 0.6.0 left is read only if it has this cluster's name and one of its addresses. A second cluster with the same name and key, on other ports, is refused.

Wrong guess: that a shared address could vouch for every copy. A node behind relays may have no address in common with the agreed version, so its own port or its last files count too.

Test: `a_cluster_takes_no_layout_from_another_whose_key_is_in_the_same_directory`. It fails if any copy is believed.

Runs: The finder's script and its control each passed once on real processes.

Cost: two clusters that share a key and that directory need different names.
