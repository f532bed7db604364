# waiters-4: a backlog behind a group that a rule holds still fills the plan

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. A backlog waited behind a member whose partner a rule held. The idle shard refused control, as in [strain-1](strain-1.md). Freed late, the backlog made 5 of 8 accepted control messages expire, as in [strain-2](strain-2.md).

Cause: a member that waits for its group suspends nothing.

Fix: what follows a member [loses its bookings](../../held-work.md#behind-a-group) once the wait has used up its slack, and is tested again when the member has ended. It does not matter why the group waits.

Tests, in `held_backlogs` in `crates/sim/tests/contract`, which all fail without the fix: `bulk_behind_a_group_that_a_rule_holds_leaves_an_idle_shard_open_to_control`, `bulk_behind_a_group_whose_partner_hangs_leaves_an_idle_shard_open_to_control` and `bulk_that_a_group_frees_late_takes_no_time_from_accepted_control`.

Cost: such a backlog can miss if others take its time. Each tick looks at up to 128 waiting members.
