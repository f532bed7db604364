# record-6: with a long tick, the report on a stop's command was late

Status: fixed

Found by an independent check of clients' records (a model). With a tick of 100 ms it came up to 128 ms after the deadline. See `testing/bugs/record/late_report_long_tick.py`.

Cause: safety commands were reviewed only on a tick.

Fix: the leader wakes for the review, if a tick could use up the rest of the bound.

Test: `hand_overs::a_safety_command_is_reported_within_the_bound_with_a_long_tick`.

Cost: a wake-up for each stop, with ticks over 13 ms.
