# ledger-5: `--since` with a time that was still to come gave records from before it

Status: fixed

Found by an outside test (a model) of the fix of [outside-8](outside-8.md), in 3 of 3 runs: 19 of 25 records were too early. No release had it. The changelog had called it an upgrade step, which was wrong: a shift's reader that starts early counted the last shift's jobs.

Cause: a shard with no record from that time on places the reader at its end, and the reader asked only once.

Fix: a reader that follows takes its place when its own clock has reached the time. It still asks once at its start, so that a refusal comes at once.

Test: `a_reader_begins_and_ends_at_places_and_not_at_times`. It had used a time an hour ahead to stand for a reader with a fast clock, and so demanded the bug. It now demands that the first record is the first after the time, within a second.
