# admitted-4: a timer that a shared window held past its slack drove seconds later

Status: fixed

Found by an outside test of what the manual admitted (a model). The shard was paused from before the timer was due until the window had opened. The timer ran 3.8 s after its slack.

Cause: a keeper looked only for dated openings. Time opens a window with no turn, so nothing dates that.

Fix: for a timer past its slack, the keeper also asks how the window or permit stood as the slack ended, as a rule on one actor does.

Test: `overdue::a_shared_rule_that_time_alone_opens_in_a_timers_outage_has_held_it` in `crates/tidegate/tests/turns`.

Cost: none.

That fix left two cases. A rule on one actor asked only after an outage, and not after a long turn. And a window with no offset let the timer by if a later `after` had opened it. Both now [go by the cell that stood then](../../late-timers.md).

Tests: `timers::held::a_rule_that_time_opens_lets_no_stale_timer_by` and `a_window_that_a_later_anchor_has_opened_lets_no_stale_timer_by`.
