# outside-8: a reader with `--since 0s` skipped all that a leader with a slow wall clock published

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. Three nodes led in turn. The reader missed the ten records of the one whose clock was an hour behind, and got no gap.

Cause: each record's time was held against `since`, for as long as the reader ran. The history had the same filter.

Fix: `since` is turned into a place in each shard once. A reader gets all that follows it. See [the decisions](../../topics-lose-nothing.md).

Cost: a time in the future meant the present, until [ledger-5](ledger-5.md). The first page is made on another thread.

Tests: `a_reader_gets_exactly_the_records_after_its_time_from_the_ring_and_from_files`, `the_history_gives_exactly_the_events_after_a_time`, and with real nodes `a_reader_begins_and_ends_at_places_and_not_at_times`.
