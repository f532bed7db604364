# known-20: after a blackout, one zone that stays down closes every interlock that it shares

Status: open

Found by an outside reading of the manual and the journal (a model). A keeper lets nothing by until every shard under the rule has answered, or an operator runs `release`. One differing sum closes all of its keys. It errs on the safe side.

That is the price of [recounts](../../recounts.md), which notice copies that were made at different times.

The plain fix is not to wait for a shard whose sum is zero and that has no pass out. It was not built, since it is unsafe. A keeper whose machines were [rolled back](rollbacks-1.md) to before that shard's first pass has the same bytes. Only that shard can show the difference, and its machine may be in the lane.

Test, expected to fail: `open::waits::a_zone_that_stays_down_after_a_full_outage_closes_no_interlock_that_it_never_used` in `crates/sim/tests/contract`.
