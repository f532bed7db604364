# vaults-1: a paused `apply` retired seated nodes if they had been drained first

Status: fixed

Found by an outside test of backups and keys (a model), as the rest of [mounts-8](mounts-8.md). Two nodes were drained, and undrained while the `apply` that retired them was paused. It exited 0, and the shard halted.

Cause: a shard logged no hold for a node that was drained already, so that this drain would not end by itself. One record stood for two facts. And the command took the lack of a record for success.

Fix: the hold is always logged, with whether the drain is to outlast it. The command votes only once every shard shows its hold.

Test: `vacating::no_order_ends_the_drain_while_its_node_can_still_be_retired` in `crates/sim/tests/contract` fails without the fix.

Runs: the finder's script passed once on real processes.

Cost: a killed `apply` of that kind is now also followed by a version that changes nothing.
