# clients-12: a reader with an earlier layout leaves out added shards, and `stops` says "No stop stands"

Status: fixed

An outside test (a model) found it in 0.8.0. `apply` had added a shard, and one of its machines was stopped. A reader with the earlier cluster file heard no node in its first half second. `stops` printed "No stop stands." and exited with 0, and `history` left that shard out, in 3 of 3 runs each.

**Cause.** A reader listed the shards once, from the layout that it had at its start.

**Fix.** A reply waits for its sender's layout, and the reader lists the shards again after each. [Complete reads](../../complete-reads.md) has the rule and its cost.

**Test.** `testing/bugs/run.py clients-12`.
