# latch-1: a listed stop outlived its listed resume

Status: fixed

An outside test of [the table of stops](../../stop-tables.md) found it. It came with the table, and no release has it. `stops` kept the row, and a later button's resume left the machine barred.

**Cause.** A stop that closed no rule took the trips' resumes, or `resume`, in place of the listed ones.

**Fix.** It takes them all.

**Cost.** With no rule between them, nothing says which resume is its own, so any of those ends its row.

**Test.** `a_stop_that_closes_no_rule_ends_with_a_listed_resume`, in `turns/buttons/declared.rs`.
