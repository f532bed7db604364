# latch-6: one set's default stop got a row in another set, which neither set's resume ended

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. 0.8.0 has it too. It took two sets with their own defaults, and `paired_by` a field.

**Cause.** A default stop stood for every set that the actor was noted to be stopped in.

**Fix.** It leaves out the sets that have another default.

**Cost.** None.

**Test.** `one_zones_default_stop_is_not_taken_for_anothers`, in `turns/stopped_sets.rs`.
