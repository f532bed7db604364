# applying-2: an old file retired a node again, and its shard halted

Status: fixed

Found by an outside test of changing a cluster (a model). The node had been retired and taken back by `apply`, and the others restarted with the file from in between.

Cause: a version remembered that a command had set a mark, but not that one had taken it off.

Fix: it remembers every value that a command replaces. See [A file is a proposal](../../files-as-proposals.md).

Test: `own_files::nodes_serve_only_agreed_rules_and_no_edit_changes_what_it_does_not_touch`, which retires and takes back a node among files of every age.

Runs: The finder's script and its control each passed once on real processes. So did both with an edit of `mtu`.

Cost: only `apply` retires such a node again, unless half of the nodes are given up.
