# copies-2: a shard that is appended on three retired nodes waits for good if a node of its zone was empty

Status: fixed

Found by an independent test of the fixes to restores (a model). It is what the fix of [operator-2](operator-2.md) leaves. It takes one empty spare at the append, or a restore from before the append after a node was added. Nothing is lost. `status` points to `go-on-without`, which refuses.

Cause: a node notes that a shard is new only if it has an earlier `layout.txt`, and one with no note stays silent when its zone is asked.

Fix: `go-on-without`, for any of the three, now starts the shard. Every node of the zone must answer, none may know that the shard has run, and one must have the note.

It does not start by itself. An empty node cannot tell a new shard from one whose copies are all on the retired nodes, and the nodes with a note may have old disks. [restores-1](restores-1.md) shows what a wrong guess costs. With no note at all it looks just like a restore, so the order does nothing. The way out is then to take `retired` off the three, as `status` says.

Tests, in `crates/sim/tests/contract`: `founding::or_on_an_operators_order_if_any_did_and_all_answer`, which fails without the fix, and `founding::no_order_starts_one_that_no_node_saw_appended`. `testing/bugs/copies/appended-shard-waits-for-an-empty-node.py` passes, also with `restore` and `--control`, and so does the script of restores-1.
