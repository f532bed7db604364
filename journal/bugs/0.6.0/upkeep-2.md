# upkeep-2: after the upgrade from 0.5.0, a pending message opens an interlock that was closed later

Status: open

Found by an outside test of upgrades (a model). An actor's `after` and `until` waited for their releases, and an operator closed the interlock before the upgrade.

Cause: `rules/dates.rs` takes `others` only from an earlier date, and the operator's closing has none.

No fix has landed. It has no test yet.
