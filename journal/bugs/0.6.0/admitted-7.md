# admitted-7: copies that were made node by node leave a group half done

Status: fixed by `backup` and `restore`; a limit of copies from earlier releases

Found by an outside test of admitted bugs (a model). A message was lost too, in 4 of 4 runs.

Cause: each shard goes back to a moment of its own.

Why copies have no fix: no copy has the older shard's later turns, and the newer shard cannot undo its own. It takes a backup of a running cluster at one cut. Machines are stopped and shared rules closed after such a restore.

`status` used to be healthy all the same. Now a restored shard [compares its streams](../../continuity.md#telling-the-other-shards) with every other, both ways. The log keeps each difference, and the trouble `shards_disagree` stands until `tidegate release shards`. It used to end after a minute, which an operator could miss.

A message that only its receiver has lost looks like one that was given up. So a sender logs which numbers it gives up. Later traffic would hide the gap, so each shard notes its streams as it goes back. A wrong guess: that a shard goes back once in each restore. A second note wiped out the first.

These leave no sign:

- A client's group alone. Counting commits for each pair of shards would cost every group a write, and groups that cross the upgrade would raise false alarms.
- A waiting message that its restored receiver misses before it hears a sender that ran on.
- Lost sends whose numbers have all been used again before the receiver answers. The sender is told `Refused(Restored)`.

Tests in `crates/sim/tests/contract/restore.rs`: `a_delivery_that_only_its_receiver_has_lost_is_a_trouble_until_it_is_released` and the next failed before. The one after those looks for false alarms. `going_back::copies_from_different_moments_leave_no_group_half_done` in `crates/tidegate/tests/turns` is expected to fail.

Cost: one order after such a restore, or after an accepted loss of messages between shards. A row for each stream of a restored shard.

Since 0.8.0 the manual's backup is [one cut](../../backups.md), and it no longer teaches copying nodes. `a_backup_that_is_taken_among_faults_is_one_moment_and_moves_no_machine` in `crates/tidegate/tests/turns` finds no torn group and no lost message, and the test after it finds both if the era is taken out of envelopes. For copies from earlier releases the case remains, as [the manual says](../../../docs/backups.md#copies-from-earlier-releases).
