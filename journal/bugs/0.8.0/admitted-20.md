# admitted-20: the archive had events twice after two restores

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. 10 of 41 events were in the file of `history --append` twice.

Cause: a shard that does not know a reader's last restore goes back further than it has to.

Fix: after a `rewritten` gap, `--append` leaves out the events that its file has. Other readers [still get them again](../0.6.0/vaults-3.md), under the same ids. See [the decisions](../../topics-lose-nothing.md).

Cost: the file is read once more after such a gap.

Tests: `events_that_come_again_after_a_gap_are_written_once_and_records_again`.
