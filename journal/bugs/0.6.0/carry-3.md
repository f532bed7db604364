# carry-3: a restore brought back a revoked permit, if its grant was pending in the backup

Status: fixed

Found by an outside test of upgrades and restores (a model). A check of records found it too, as ledger-4. It is the rest of [upkeep-5](upkeep-5.md).

Cause: a restore dropped only the permits that existed then. A timer, a waiting message or a pass from the backup granted its permit afterwards.

Fix: dropping them counts as a revocation of every key, as the start of a rule does. A turn that began before it grants nothing when its pass comes back or its group counts, even if the rule has no `revoked_by`, since the permit may have been used.

Test: `decided::openings::nothing_that_was_under_way_at_a_backup_grants_a_permit_after_its_restore` in `crates/tidegate/tests/turns`. The case of a group has no test.

Runs: its script, with a pass and with a timer, and the control passed on real nodes, once each.

Cost: a revocable permit that was sent or set before the restored shard started must be granted again.
