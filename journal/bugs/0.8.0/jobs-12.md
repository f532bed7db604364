# jobs-12: after two abandoned restores, `rewritten` took a reader forward

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. A reader at number 17 was told `rewritten` at 105. It kept 10 lost moves, and never got 50 that the shard had.

Cause: a shard that could not tell what it shared with the reader went to the last dropped record, which can lie after the reader's place.

Fix: it goes back to the start, or for disks that were put back to the last restore, and gives `dropped` for the holes. See [the decisions](../../topics-lose-nothing.md).

Cost: such a reader undoes records that have since expired, and is told that they were dropped.

Tests: `a_reader_of_two_abandoned_restores_is_never_taken_forward`.
