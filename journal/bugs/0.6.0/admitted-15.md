# admitted-15: a permit is lost to another key's revocation

Status: open, in a shard with many keys

Found by an outside test of admitted bugs (a model). Its report blames a later safety message, though none was sent.

Cause: in `rules/dates.rs`, a revocation counts for every key after a minute.

A message can be on its way for a day, and a timer can fail for any time. To be exact, a shard would keep every key that it has revoked: 86 million in a day, at 1,000 a second. To forget one and let the permit by could move a machine. So no fix is whole.

A shard now keeps a date for as long as it can afford: a minute if it has 16,384 cells, 16 minutes if it has 1,000, and a day if it has 11. At one revocation a second, that settles at about 1,000 cells. The report no longer blames a safety message alone.

Two more designs were weighed, and not built. Dropped dates in 65,536 bins would make the loss rare, at about 10 MB for a shard. A failing timer could log at each try that it is still fresh, which is exact for timers. Neither is exact for a message that is on its way.

Test: `decided::a_timer_that_fails_for_minutes_loses_no_permit_to_another_key` in `crates/tidegate/tests/turns`. `nor_beside_thousands_of_revoked_keys` revokes 9,000 keys, and is expected to fail.

Cost: up to 16,384 more cells in a shard, each logged again whenever its age has doubled.
