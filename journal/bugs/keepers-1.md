# keepers-1: a timer that a rule had gathered undid a later stop

Status: fixed

Found by a reading of the code (a model), and shown in the simulator only. A timer waited for its partner in an `atomic` rule, a stop closed its interlock meanwhile, and the group's turn opened it again. An alarm did the same, and a gathered closing did not count against an older timer.

Cause: in a group a message stands in for the timer or the alarm. The fix of [orders-1](orders-1.md) took that for an ordinary message, which has no due time.

Fix: the due time is logged with the stand-in, so the leader that learns the verdict has it too. One that an earlier release logged counts as due when it was sent.

Tests: `overdue::a_gathered_timer_or_alarm_undoes_only_a_stop_that_came_before_it_was_due` and the two after it, in `crates/tidegate/tests/turns`.

Cost: one more small change in the entry that admits a stand-in.
