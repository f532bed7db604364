# core-2: after one short burst of bulk, a shard went on refusing control that it had carried whole

Status: fixed

An outside test (a model) found it in 0.8.0. One shard carried 400,000 cheap control messages a second. After 300 bulk messages of 200 µs, it refused 25% to 70% of them in every second.

A run began only with under 1 ms of other work booked. The bulk booked more, so the stream was admitted one message at a time, at several times the cost. That kept up the backlog which kept runs from beginning.

Packed messages that are cheap enough for a run now wait for one, while they have over half of their time and over 40 ms left. A run takes its turn by deadline like any other work: it goes ahead of what is due later if the plan has time for both, and waits for what is due sooner. The stream adds nothing to the backlog meanwhile, so that drains.

Cost: beside a backlog that is due sooner, such a message is accepted or refused later than it was, by up to half of its time. A stream with deadlines of under 40 ms is still admitted one by one beside any backlog.

Tests: `runs::a_busy_stream_goes_on_in_runs_ahead_of_a_backlog_that_is_due_later_and_behind_one_that_is_not`, and `testing/bugs/run.py core-2`.
