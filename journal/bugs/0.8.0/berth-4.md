# berth-4: a repeat that its own client refused let the job run after the feed's stop

Status: fixed

Found in 3bb0684c by an outside test (a model) of the fix of [ledger-7](ledger-7.md), in 4 of 4 runs.

Cause: a client counted as one that sends ids only once such a message had been posted, so its stop set no fence.

Fix: every call with an id counts.

Test: `a_stop_supersedes_the_job_whose_repeat_is_lost_or_was_refused`, with `RefusedAtHome`.
