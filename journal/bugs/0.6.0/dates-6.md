# dates-6: a pause ends a timer that its shared rule never held

Status: open

Found by an outside test of the fixes for stops (a model). It takes a pause of 1.5 s, a shared `requires` with `at_least` or a shared `window` with `offset`, and a permit or anchor that is renewed meanwhile. The timer is reported as missed, and nothing moves.

Cause: the fix for [history-6](history-6.md). `waits_for_time` in `rules/cell.rs` judges the past by the present cell, which has dropped the old permits and anchor.

That fix stays, since a held timer that runs late is worse. No other has been tried. It has no test yet.
