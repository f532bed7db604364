# tools-5: the live page said "healthy" after a stop had failed on a node that was added while it ran

Status: fixed

Found by an independent test of the operator's tools (a model). The page showed a green 0 for failed stops, while `status` with the new file showed `stop_failed`. Script: `testing/bugs/tools/live-page-misses-added-node.py`.

Cause: the page asks the nodes of its file, and took their answers for all. So did `status` with an old file.

Fix: each node says which is the last node in service in its own file. If the asker's file lacks that one, the trouble `node_unlisted` stands, and no zone's counts are whole.

Test: `a_node_is_added_with_no_restart_of_any_node_or_client` in `crates/tidegate/tests/commands.rs`.

Cost: a node's answer to `status` is a few bytes longer. With a file that lacks a node, `status` exits with 1.
