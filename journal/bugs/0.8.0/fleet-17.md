# fleet-17: one node's edit became the agreed layout when a node with no files restarted, and every shard halted

Status: fixed

Found in 0.8.0 by an outside test (a model), in 3 of 3 runs. One of three nodes had an edit of its sets, and another restarted from seeds. The two agreed on the edit, and no shard served.

**Cause.** A node that started from seeds took any version with a higher number, agreed or not, and voted for it as its own edit. That was how an edit reached it at a full stop.

**Fix.** [Only `apply` changes a layout](../../only-apply.md), which also says what that costs. A node runs and hands out only agreed versions.

**Tests.** `testing/bugs/run.py fleet-17`. In `commands`, `one_nodes_edit_reaches_no_client_command_or_node_that_starts_from_it`.
