# jobs-8: with over 128 topics, readers were told `dropped` though they had lost nothing

Status: fixed

Found by an outside test (a model), in 4 of 4 runs. A reader got all 140 moves, and 138 gaps between them.

Cause: from 129 topics on, an empty one handed its gap to a shared topic that every reader counted.

Fix: a topic is forgotten only when its place is needed, and a reader counts a shared topic only if one of its own may have been in it. See [the decisions](../../topics-lose-nothing.md).

Cost: none measured.

Tests: `no_record_within_its_retention_is_missing_and_no_reader_that_has_all_is_given_a_gap`.
