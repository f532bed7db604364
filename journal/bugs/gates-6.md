# gates-6: a resume alarm that was raised late ended a later stop of an empty zone

Status: fixed

Found by an independent test of the gateways (a model). The raiser's shard was paused across the lapse and the stop. A joiner then drove in. Script: `testing/bugs/gates/late-alarm-resumes-empty-zone.py`.

Cause: the fix of brakes-3 dated the alarm by its lapse, but the set's warden was still told the time of the raising.

Fix: it is told the same time.

Test: `stopped_sets::a_resume_alarm_that_is_raised_late_does_not_end_a_later_stop_of_an_empty_set` in `crates/tidegate/tests/turns`.

Cost: none.
