# dates-6: a pause ends a timer that its shared rule never held

Status: limit, after thousands of renewals

Found by an outside test of the fixes for stops (a model). It takes a pause of 1.5 s, a shared `requires` with `at_least` or a shared `window` with `offset`, and a permit or anchor that is renewed meanwhile. The timer is reported as missed, and nothing moves.

Cause: the fix for [history-6](history-6.md). `waits_for_time` in `rules/cell.rs` judges the past by the present cell, which has dropped the old permits and anchor.

Fix: a leader [remembers what such cells were](../../late-timers.md), and judges the timer by the one that stood when its slack ended.

Test: `timers::held::a_pause_ends_no_timer_whose_rule_was_renewed_meanwhile_unless_it_had_lapsed` in `crates/tidegate/tests/turns`.

That memory was lost with the keeper's leader. It is now logged too, in a ring that a new leader reads. For a rule on one actor that is done only while the actor has a timer that may be overdue. The test above now also kills the keeper's leader, which was an expected failure.

Left: the ring holds 4,096 changes, and a full stop voids it. Beyond that nobody can tell, and the timer is missed. To keep ten minutes of them would take 600,000 cells for 100 keys at 10 Hz, for a result on the safe side.

No bounded memory is exact. Each of n renewals came either before the last one had lapsed or after, so there are 2^n pasts. A keeper does not know the timers of other shards, and one of them may ask about any of those gaps. Two pasts that it stores alike therefore get one answer, which is wrong for one of them. The safe answer is the miss.

That miss blamed the rule, which may not have held the timer. Where the ring, or an opening's date, no longer reaches back, it is now `Missed(PastUnknown)`.

Test: `timers::held::after_thousands_of_renewals_a_late_timer_is_told_that_the_past_is_unknown`.

Cost: each change of such a shared cell logs the old cell too, and a shard's state has up to 8,192 of them.
