# vaults-5: an old loss stops machines again after a later full stop

Status: fixed

Found by an outside test of restores and accepted losses (a model). After a loss, a release and a stop for a backup, one ordinary message stopped its sender's machines and closed their lanes.

Cause: that message's receipt was a late witness to the old loss. It counted as a new one, since the full stop had opened a new epoch.

Fix: that of [vaults-4](vaults-4.md). Once a shard has answered, none of its streams is ahead. Until then the log says that it has not, also through full stops, and its receipts are no sign of a new loss.

Test: `going_back::a_loss_that_is_known_stops_no_machine_again_after_a_later_full_stop` in `crates/tidegate/tests/turns`, which failed before.

Cost: that of vaults-4.
