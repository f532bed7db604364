# carry-2: one pass that was out at the upgrade cost its keeper the permits of all keys

Status: fixed

Found by an outside test of upgrades and restores (a model). All 30 locks of other containers were gone. The fix for [upkeep-3](upkeep-3.md) caused it.

Cause: the claimant's sum of passes had that pass under the rule's new id, and the keeper's got it only under the old one. Sums that differ mean a lost turn.

Fix and test: those of [carry-1](carry-1.md).

Runs: its script, plain, with SIGKILL and under load, passed on real nodes, once each.

Cost: none.
