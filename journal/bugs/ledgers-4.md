# ledgers-4: a timer that a rule had held past its slack ran seconds later

Status: fixed

Found by an independent test of the core (a model). It is a variant of [rules-17](rules-17.md). In an outage a separation ran out, or another overdue timer opened the interlock. Script: `testing/bugs/ledgers/stale-timer-passes-opening-timer.py`.

Cause: only a safety turn left a trace of an opening. It was assumed that no ordinary turn could come first, and time was not thought of as an opener.

Fix: the leader's note of openings ([ledgers-3](ledgers-3.md)) covers every turn, and separations that run out. Rules that open by time are asked about the end of the slack.

Test: `overdue::a_timer_that_a_rule_held_past_its_slack_is_missed_though_an_outage_ends_the_hold` in `crates/tidegate/tests/turns`.

Cost: where an opening timer and then the timer that it lets by both fall due in one outage, the second is missed and reported, since the rule did hold it at the end of its slack. I first expected it to run, and dated such an opening by its timer's due time. That worked only if the two were in different jobs, and was taken out. The test's case went with it, which an independent reader noticed; it is back as `so_is_one_whose_opening_timer_was_due_before_it_in_the_same_outage`.
