# rules-17: a timer that a shared rule had held past its slack ran seconds later

Status: fixed

Found by an independent test of the rules (a model). The timer's shard was out while the interlock was opened. Script: `testing/bugs/rules/stale-timer-passes-shared-rule.py`.

Cause: only cells on the actor itself were asked whether they had held it.

Fix: a timer's claim says when its slack ends. The keeper remembers when it last opened each cell, and gives no pass if that was later. A new keeper knows only that nothing was opened after its last inherited entry, and holds a timer whose slack ended before that.

Test: `timing::a_timer_is_missed_if_a_shared_rule_held_it_past_its_slack_while_its_shard_was_out` in `crates/tidegate/tests/turns`.

Cost: a timer that only an outage held is missed, and reported, if its keeper went on past its slack and then changed leader too.
