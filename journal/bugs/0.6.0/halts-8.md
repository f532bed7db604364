# halts-8: `Resume` with a capital ended no hold

Status: fixed

Found by an outside test of the fixes to holds and sets (a model), in 2 of 2 runs. The fix of [latches-1](latches-1.md) caused it.

Cause: the rules take both spellings for a resume, and holds took one.

Fix: holds take both.

Test: `holds::a_resume_with_a_capital_ends_a_hold` in `crates/tidegate/tests/turns`.

Cost: none.
