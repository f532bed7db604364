# known-21: three nodes, one dead and one restarted since, agree on no layout

Status: open

Found by an outside reading of the manual and the journal (a model). `apply` and `key revoke` then cannot finish, though the shards serve.

Cause: a restarted node's disk may be old, so it does not vote until it has heard enough others. [The logged layout](../../logged-layout.md) has the argument. No fix was tried.

Test, expected to fail: `layouts::two_of_three_nodes_agree_though_one_has_restarted_since_the_third_died` in `crates/sim/tests/contract`.
