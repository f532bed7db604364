# mounts-8: `undrain` beside a paused `apply` let it retire nodes that had their seats back

Status: fixed

Found by an outside test of mounts and upgrades (a model), in the fix for [applying-12](applying-12.md). `apply` exited 0, and the shard halted.

Cause: `undrain` ended the drain with no new version, so the vote could still pass.

Fix: a shard takes neither `undrain` nor `drain` for such a node until the next version is agreed. The commands repeat their orders, and wait for that. `drain` must wait too, or it would only open the way for an `undrain`.

Test: `vacating::no_order_ends_the_drain_while_its_node_can_still_be_retired` in `crates/sim/tests/contract`.

Runs: the finder's script and its control each passed once on real processes.

Cost: after a killed `apply`, those commands wait for a few seconds, and for as long as no version can be agreed.
