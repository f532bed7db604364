# ledgers-4: a timer that a rule had held past its slack ran seconds later

Status: fixed

Found by an independent test of the core (a model). It is a variant of [rules-17](rules-17.md). In an outage a separation ran out, or another overdue timer opened the interlock. Script: `testing/bugs/ledgers/stale-timer-passes-opening-timer.py`.

Cause: only a safety turn left a trace of an opening. It was assumed that no ordinary turn could come first, and time was not thought of as an opener.

Fix: the leader's note of openings ([ledgers-3](ledgers-3.md)) covers every turn, and separations that run out. Rules that open by time are asked about the end of the slack.

Test: `overdue::a_timer_that_a_rule_held_past_its_slack_is_missed_though_an_outage_ends_the_hold` in `crates/tidegate/tests/turns`.

Cost: none.
