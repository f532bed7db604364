# mounts-5: after the key is made anew, late mounts begin anew and overwrite the data

Status: fixed

Found by an outside test of late mounts and restores (a model). A stopped machine drove, in 2 of 2 runs.

Cause: tokens are filed under the key's mark, so a new key found none, and said that the cluster was new.

Fix: a node with no log looks in `layouts/` for its own name and port in a cluster of the same name under another key. If that is there, it doubts a first start as for [tokens-2](tokens-2.md).

Test: a case of `nodes_that_start_before_their_volumes_wait_and_overrule_nothing` in `crates/tidegate/tests/commands`, on real processes.

Cost: new keys alone no longer start a cluster afresh. `layouts/` must go too.
