# carry-1: the upgrade forgot a delivered revocation, so an older timer granted the permit

Status: fixed

Found by an outside test of upgrades and restores (a model). A shared `requires` got a new id at the upgrade from 0.6.0, while the pass of an `unlock` was out. The machine then lifted. The fix for [upkeep-3](upkeep-3.md) caused it.

Cause: the pass came back under the old id, so the new one never had the revocation's date.

Fix: the keeper logs its loans again under the new id, and carries their cells over with the others. To count the upgrade as a revocation of every key would have been safe too, but would not have mended [carry-2](carry-2.md).

Test: `handlers::so_is_what_a_turn_does_whose_pass_is_out_meanwhile` in `crates/tidegate/tests/api`, at 20 moments.

Runs: its script and the control passed on real nodes, once each.

Cost: none.
