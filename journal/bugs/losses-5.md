# losses-5: after a restore from node-by-node copies, a new group was torn

Status: fixed

**Found by** an independent test of backups and losses (a model).

**How it showed.** One member ran the new group's message, and the other ran that of a group from before the restore. The sender was told `Delivered` or `Refused(Restored)`, by the order of the members.

**Cause.** A group's name was its sender and ticket, and a restored shard gives the same tickets out again. So the old member in the newer shard and the new one in the older voted as one group.

**Fix.** A shard mixes its leader's epoch, which is drawn at random, into the upper half of the ticket that the members carry. Stored groups keep their names.

**Test.** `crates/sim/tests/contract/restore.rs`: `a_group_from_after_a_restore_is_not_taken_for_one_from_before`.

The first form of that test passed without the fix. It had restored only the sender's zone, and tears a group only if both are restored.

**Cost.** About eight more bytes in each word about an actor's group. Two epochs are equal once in four billion.
