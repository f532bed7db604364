# rules-12: adding a `deadline` rule ended the timers that were set before

Status: fixed

Found by an independent test of the rules (a model). They were `Missed(Expired)` on an idle cluster. Script: `testing/bugs/rules/new-deadline-rule-ends-timers.py`.

Cause: such a timer still rang at the end of its slack, after the rule's deadline.

Fix: a timer rings when it is due if any rule sees its kind. A new `not_before` had the like fault, since the timer's wait was not logged. It is now known to have waited at least since this leader began.

Test: `timing::a_timer_that_is_older_than_a_rule_on_its_terms_runs` in `crates/tidegate/tests/turns`.

Cost: none.
