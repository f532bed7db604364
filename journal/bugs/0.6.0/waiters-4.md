# waiters-4: a backlog behind a group that a rule holds still fills the plan

Status: open

Found by an outside test of the fixes for load (a model), on real processes. A backlog waited behind a member whose partner a rule held. The idle shard refused control, as in [strain-1](strain-1.md). Freed late, the backlog made 5 of 8 accepted control messages expire, as in [strain-2](strain-2.md).

Cause: a member that waits for its group suspends nothing.

No fix was tried.

Test, expected to fail: `held_backlogs::bulk_behind_a_group_that_a_rule_holds_leaves_an_idle_shard_open_to_control` in `crates/sim/tests/contract`.
