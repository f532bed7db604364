# jobs-10: `--no-follow` gave records from after the call, and did not end beside a busy topic

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. With 300 records at the call, it had given 1,424 after 15 s and still ran.

Cause: each page went up to the shard's present end.

Fix: a page says how much the shard has committed, and a reader that does not follow ends at what its first page said. The history does the same. With `--latest` a later record still counts, since it may have replaced the one that was due. See [the decisions](../../topics-lose-nothing.md).

Cost: none measured.

Tests: `a_reader_begins_and_ends_at_places_and_not_at_times`.
