# bollard-2: a second `--full-stop` cannot undo a move before the restart

Status: fixed

An outside test (a model) found it in 6099ad2e. The fix of [dock-6](dock-6.md) brought it in, so no release has it. The command failed with "did not say which of its actors are parked".

Cause: it asked the movers' shards, and none serves between a full stop and the restart.

Fix: while every node still runs the same earlier version, movers are counted from that one. Those that the last full stop moved are pinned already.

Limit: any other mover is refused by name, even if it is parked, since no shard can say so. The finder's script wants that too, so it still fails. Undo the mistake, restart, and then make the change.

Test: `a_full_stop_moves_and_retires_only_parked_machines` in `crates/tidegate/tests/commands`.
