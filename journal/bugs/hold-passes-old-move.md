# hold-passes-old-move: a safety command from before a restart moves a held machine

Status: fixed

[The manual](../../docs/restarts.md#the-restart-hold) says that after a restart no machine takes a move until the operator's order, and that a safety command becomes "go safe" unless it is a stop's. Found by the record check (a model), as `moves_before_order`, once in about 150 restarts.

A safety turn that is no stop sends a move with a long deadline, while the gateway is cut off. All of the shard's nodes restart, and the cut ends a second later. The gateway is handed the move, and only then the hold's "go safe". It does not happen if the cut ends as the nodes start, or with an ordinary command.

Cause: the hold's "go safe" was a plain one, and waited on its line behind the older command, which was still in time.

Fix: it is marked as a stop's brake, so it overtakes that command.

Tests: `restarts::a_safety_move_that_was_on_its_way_at_the_restart_is_not_handed_over` in `crates/tidegate/tests/turns`, which fails without the fix, and `run.py hold-passes-old-move`.
