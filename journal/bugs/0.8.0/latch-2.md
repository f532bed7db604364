# latch-2: a resume of another kind released the brake under a button's stop

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. 0.8.0 has it too.

**Cause.** A resume that had no stop of its own standing did not look at the table.

**Fix.** Every stop's resume does, and its commands are refused while it leaves a row.

**Cost.** Such a resume must be sent again once the other stop has ended.

**Test.** `the_resume_of_another_kind_moves_nothing`, in `turns/buttons/declared.rs`.
