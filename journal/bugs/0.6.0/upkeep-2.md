# upkeep-2: after the upgrade from 0.5.0, a pending message opens an interlock that was closed later

Status: fixed

Found by an outside test of upgrades (a model). An actor's `after` and `until` waited for their releases, and an operator closed the interlock before the upgrade.

Cause: `rules/dates.rs` takes `others` only from an earlier date, and the operator's closing has none.

Fix: the upgrade counts as a closing of every key that is held, whether that has a date or not. To write the upgrade into the date instead would be more exact, but would not mend the dates that 0.6.0 has written already.

Test: `rules::dates::tests::a_closing_of_an_earlier_release_is_as_late_as_the_upgrade` in `crates/proto`.

Runs: its script and the control passed on real nodes, once each.

Cost: an `until` that waits through that upgrade does not even undo its own sender's `after`. It is reported.
