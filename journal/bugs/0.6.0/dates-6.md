# dates-6: a pause ends a timer that its shared rule never held

Status: open, if the keeper has lost its memory too

Found by an outside test of the fixes for stops (a model). It takes a pause of 1.5 s, a shared `requires` with `at_least` or a shared `window` with `offset`, and a permit or anchor that is renewed meanwhile. The timer is reported as missed, and nothing moves.

Cause: the fix for [history-6](history-6.md). `waits_for_time` in `rules/cell.rs` judges the past by the present cell, which has dropped the old permits and anchor.

Fix: a leader [remembers what such cells were](../../late-timers.md), and judges the timer by the one that stood when its slack ended.

Test: `timers::held::a_pause_ends_no_timer_whose_rule_was_renewed_meanwhile_unless_it_had_lapsed` in `crates/tidegate/tests/turns`.

Left: that memory is not logged, and holds 4,096 changes. If the keeper's leader changes too, or makes more changes during the pause, it cannot tell, and the timer is missed. To log every former cell would multiply what each renewal writes, for a result on the safe side.

Test, expected to fail: `timers::held::nor_if_the_keeper_has_changed_its_leader_meanwhile`.
