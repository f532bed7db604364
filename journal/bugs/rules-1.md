# rules-1: one late safety timer under a `deadline` rule wedged its shard for good

Status: fixed

Found by an independent test of the rules (a model). The leader spun, through restarts. timers-13 is the same for a stop that waited while such a rule was added. Scripts: `testing/bugs/rules/late-safety-timer-blocks-stops.py`, `testing/bugs/timers/added-deadline-rule-wedges-shard.py`.

Cause: dispatch gave the turn a limit that had passed. The job skipped it, and it was first again.

Fix: the gate gives a limit in the future, or ends the item as `Missed(Expired)`, whatever caused it. A timer for a trip's stop, or for a message that closes an interlock, is not ended: the rule's deadline runs from each try.

Test: `timing::a_safety_timer_that_is_late_for_a_rule_runs_if_it_is_a_stop_and_is_otherwise_reported` and the test after it, in `crates/tidegate/tests/turns`.

Cost: none.
