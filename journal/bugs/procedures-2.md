# procedures-2: a secret that nodes took by SIGHUP made them refuse their own data at the next start

Status: fixed

Found by an independent test of the operator's procedures (a model), by rotating with the command of 0.4.0, and by correcting a new machine's key file. All was healthy until the next power cut. Script: `testing/bugs/procedures/reloaded-key-bars-restart.py`. No release had it.

Cause: the fix of disks-8 wrote the marks of the cluster's secret only at a start.

Fix: a reload writes them too, after the keys have taken effect. If that fails, the node shows the trouble and tries again.

Test: `cluster_file::a_node_starts_again_under_the_keys_that_it_was_last_given` in `crates/tidegate/tests/api`.

Cost: a sync for each reload. A foreign directory that is started under its own cluster's key, and then given this one's by a reload, is taken.
