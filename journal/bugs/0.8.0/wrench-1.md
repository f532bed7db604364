# wrench-1: after an edit of the rules, one resume ended a stop that another button or set still held

Status: fixed

An outside test found it. Renaming, adding or first pairing an interlock was enough. Each of five forms showed in 3 of 3 runs.

**Cause.** A listed stop stood only while a cell of the present rules was closed, or while a digest of all its rules stayed the same.

**Fix.** No cell and no rule's name decides whether a row of [the table of stops](../../stop-tables.md) stands. The present rules pair it from its kept sender and fields.

**Cost.** None beyond that of [the table of stops](../../stop-tables.md).

**Test.** `an_edit_that_renames_or_adds_an_interlock_ends_no_stop`, in `turns/buttons/rows.rs`, and `stops_from_before_the_rules_paired_any_are_paired_too`, in `turns/buttons.rs`.
