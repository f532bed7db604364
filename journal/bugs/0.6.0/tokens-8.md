# tokens-8: two power cuts ended a timer that no rule had held

Status: fixed

Found by an outside test of the fixes for restores (a model). The fix for [history-6](history-6.md) had caused it. After two outages of unknown length, it took a timer to have been due as soon as it was set, which was before its permit came.

Fix: each such outage puts the upper clock on by the same 48 hours, so those are taken off instead. A timer that has truly waited for over 48 hours is still judged from too early, which is the safe side.

Test: `overdue::two_full_outages_end_no_timer_whose_permit_came_before_them` in `crates/tidegate/tests/turns`.

Cost: none.
