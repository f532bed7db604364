# admitted-7: copies that were made node by node leave a group half done

Status: open

Found by an outside test of admitted bugs (a model). A message was lost too, in 4 of 4 runs.

Cause: each shard goes back to a moment of its own.

Why it is open: no copy has the older shard's later turns, and the newer shard cannot undo its own. It takes a backup of a running cluster at one cut, which is a new feature. Machines are stopped and shared rules closed after such a restore.

`status` used to be healthy all the same. Now restored shards [compare their streams](../../continuity.md#telling-the-other-shards), and the trouble `shards_disagree` stands for a minute if one has had messages that their sender has no record of. A client's group alone leaves no such sign. Nor does a message that only its receiver has lost, which looks like one that was given up.

Test: `going_back::copies_from_different_moments_leave_no_group_half_done` in `crates/tidegate/tests/turns`. It is expected to fail.

Cost: none.
