# cores-1: after a takeover, a resume timer that was due before a stop ran straight after it

Status: fixed

Found by an independent test of the core (a model), with one kill of a leader. All 8 cranes drove, and nothing was reported. Script: `testing/bugs/cores/overdue-resume-follows-stop-in-batch.py`.

Cause: the fix of [orders-1](orders-1.md) judges a timer on the stops that are logged. The stop that brought in the new leader shared a batch with it, and only a trip's resume was kept out of such a batch.

Fix: no safety timer or alarm that rules watch follows another turn of its actor in a batch.

The first two tests, with a stop from a client, passed without the fix. The simulator needs two timers to put both in one batch.

Test: `overdue::a_resume_timer_does_not_follow_a_later_stop_into_its_batch` in `crates/tidegate/tests/turns`.

Cost: one more job for each such timer that falls due beside a safety message.
