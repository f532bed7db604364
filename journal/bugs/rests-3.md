# rests-3: after a takeover, an overdue timer can open nothing, though nothing has closed its key

Status: fixed

Found by a reading of the fixes of [keepers-5](keepers-5.md) and [records-2](records-2.md) (a model), and shown in the simulator only. A timer that grants a permit was due, and a rule held it. It ran after a restart, granted nothing, and nobody was told. That errs on the safe side. It showed when the restart renamed the rule, and when 30,000 other keys had been revoked before it. With the old name, or with 100 keys, the permit was granted.

Cause: a shard logs the causes of at most 16,384 closings and revocations, in bins of 16. Where that table cannot know, a new leader assumes a later closing. By reading, it cannot know at the upgrade from 0.5.0 either, nor when any rule that can close is added or removed, and alarms fare as timers do.

At first no fix was tried. A timer can wait for any time, so the table needs a bound, and a wrong permit can move a machine.

Tests: `overdue::a_timer_grants_a_permit_that_nothing_revoked_though_its_rule_is_renamed` and `overdue::a_timer_grants_its_permit_after_a_takeover_however_many_other_keys_were_revoked`, in `crates/tidegate/tests/turns`.

Fix: [the rule of restarts](../restart-after-stop.md). The table of causes is gone, each revoked key has its own date, and a lost permit is reported.
