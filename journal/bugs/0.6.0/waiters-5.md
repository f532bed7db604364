# waiters-5: a backlog behind its own sender's hung turn still fills the plan

Status: open

Found by an outside test of the fixes for load (a model), on real processes. The idle shard refused control, as in [strain-1](strain-1.md), when the backlog came over 100 ms into the hang.

Cause: a new message behind a running one is neither looked at nor suspended. Admission should suspend it if `Executor::is_hanging`.

No fix was tried.

Test, expected to fail: `held_backlogs::bulk_behind_its_own_senders_hung_turn_leaves_an_idle_shard_open_to_control` in `crates/sim/tests/contract`.
