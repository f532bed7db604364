# brakes-1: a carrier that had left a zone under two buttons' stops drove after any one resume

Status: fixed

An outside test found it. It took no fault, only two stops in the second of a crossing, and showed in 6 of 6 runs.

**Cause.** A listed stop counted only while its rule bound the actor, which ends with the leave.

**Fix.** A row of [the table of stops](../../stop-tables.md) stands by itself, and remembers that it was paired.

**Cost.** A leaver needs each holder's resume. Under a `key` it is barred wholly once any resume has passed its row over, since no rule holds that key any more.

**Test.** `a_leaver_keeps_each_stop_though_no_rule_binds_it`, in `turns/buttons/rows.rs`.
