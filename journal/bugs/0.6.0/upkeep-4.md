# upkeep-4: a keeper that has lost an interlock's page admits two

Status: open

Found by an outside test of upkeep (a model). The rule was newer than the backup, or had left the file, in 4 of 4 runs each.

Cause: only a rule with a live page could be in doubt.

Partial fix: a restored keeper also doubts rules that it is only starting. The case of a newer rule then passed, once.

Why it is open: the case of a rule that has left the file still failed. Doubting each page that a restored keeper adopts from a briefing was tried, did not help, and was taken out. That was not traced.

Test: `restores::a_restore_closes_an_interlock_though_both_sides_have_lost_the_same_turn` in `crates/sim/tests/synchronizers`. It covers the doubt, but neither of these two ways into it.

Cost: as for [admitted-13](admitted-13.md).
