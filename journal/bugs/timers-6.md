# timers-6: an alarm's failure was reported to an unrelated actor, or to nobody

Status: fixed

Found by an independent test of timers and alarms (a model). Its recipient, in another shard, retired while a rule held it. Script: `testing/bugs/timers/alarm-report-to-wrong-actor.py`.

Cause: the shard that had taken the alarm over had no way back, and used the raiser's slot in itself.

Fix: the report goes back as an alarm of its own, so it is owed through any fault and arrives once.

Test: `origins::the_raiser_hears_that_a_recipient_in_another_shard_has_retired_meanwhile` and the last test of `gathered.rs`, in `crates/tidegate/tests/turns`.

Cost: none.
