# brakes-8: a zone that an alarm had stopped let a joiner in

Status: fixed

Found by an independent test of the gateways (a model). The alarm's shard could reach the member, but not the set's keeper. Script: `testing/bugs/brakes/alarm-stop-unknown-to-joiner.py`.

Cause: only the raising shard owed the warden the news, and a joiner's canvass does not ask that shard.

Fix: the shard that adopts the alarm owes it too.

Test: `stopped_sets::the_shard_that_adopts_a_stop_alarm_tells_the_primary_owner` in `crates/tidegate/tests/turns`.

Cost: one small change in the log for each adoption.
