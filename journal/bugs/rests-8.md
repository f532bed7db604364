# rests-8: after a blackout and one more election, a stop timer ends the resume timer that was due after it

Status: closed, as the rule

Found by a test of [gate-1](gate-1.md), whose fix caused it. An unrelated change gave that test two elections after its blackout, 2 ms apart, and it failed. Three of ten moments for the power cut did the same. The resume is `Missed(Superseded)`, so the machine stays stopped.

Cause: only the first leader after a blackout knew which closings had come from timers that it had put off. Any later one asked the log, which does not say.

The first guess was a hand-over to the shard's home, and the counters of takeovers showed none: they do not count an election of all members.

Fix: a later leader starts from the closings that the log has since the blackout, and tells them apart from then on.

Left: a takeover between the two timers. The log would have to say which closings were put off. That was not tried, for lack of time.

Test: `overdue::a_later_leader_too_tells_a_stop_since_the_blackout_from_a_stop_timer_that_was_put_off` in `crates/tidegate/tests/turns`. The test after it is expected to fail.

Cost: once a shard has had a blackout, each takeover reads its logged closings, at most 16,384.

What was left is now [the rule of restarts](../restart-after-stop.md): a resume timer that was set before the stop is superseded, with or without a blackout. The tests named above are gone, and `decided::a_pause_that_is_planned_in_one_turn_does_not_end_by_itself` states the rule.

An exception for a resume that the stop's own setter planned was weighed again. The manual promises that a timer which was set before a closing's turn never opens it, and programs of 0.6.0 may rely on that: a turn that sets a watchdog's stop and an unrelated resume would then move its machine. So it was not built. Test, expected to fail: `decided::open::a_pause_that_one_turn_plans_ends`.
