# tapes-4: a stuck turn's move followed the "go safe" for its actor's failed watchdog

Status: fixed

Found by an independent test of the gateways (a model). The turn whose silence had raised the watchdog then drove the machine. Script: `testing/bugs/tapes/stuck-turns-move-follows-failed-alarm.py`.

Cause: that "go safe" was from no turn, so it overtook none.

Fix: it is logged as a safety turn that changes nothing, as an alarm's own command is.

Test: `alarms::no_stuck_turns_move_follows_the_go_safe_for_a_failed_alarm` in `crates/tidegate/tests/turns`.

Cost: none.
