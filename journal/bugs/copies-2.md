# copies-2: a shard that is appended on three retired nodes waits for good if a node of its zone was empty

Status: open

Found by an independent test of the fixes to restores (a model). It is what the fix of [operator-2](operator-2.md) leaves. It takes one empty spare at the append, or a restore from before the append after a node was added. Nothing is lost. `status` points to `go-on-without`, which refuses.

Cause: a node notes that a shard is new only if it has an earlier `layout.txt`, and one with no note stays silent when its zone is asked.

No fix has been tried. An empty node cannot tell a new shard from one whose disks are lost, so the others' notes would have to suffice. [restores-1](restores-1.md) shows what a wrong guess costs.

Test, expected to fail: `testing/bugs/copies/appended-shard-waits-for-an-empty-node.py`.
