# applying-15: `apply` exited 0 while a zone that was cut off ignored the new rule

Status: fixed

Found by an outside test of changing a cluster (a model). It was known before as known-37.

Cause: the command waited only for nodes that it heard.

Fix: if two nodes near a shard lack the version, that shard's leader must say anew that at most one of its members does. Otherwise `apply` exits 1 and names the shards. That holds for settings too, and for a run with nothing to change. Failing for any silent node would have let one dead spare fail every change.

Test: `apply_fails_while_a_silent_zone_may_serve_under_the_old_rules`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: half a second more while two nodes of a zone are silent.
