# waiters-5: a backlog behind its own sender's hung turn still fills the plan

Status: fixed

Found by an outside test of the fixes for load (a model), on real processes. The idle shard refused control, as in [strain-1](strain-1.md), when the backlog came over 100 ms into the hang.

Cause: a new message behind a running one is neither looked at nor suspended.

Fix: admission has dispatch look at it if its actor hangs, and dispatch suspends it like any other sender's.

Test: `held_backlogs::bulk_behind_its_own_senders_hung_turn_leaves_an_idle_shard_open_to_control` in `crates/sim/tests/contract`. Without the fix 32 of 56 are refused.

Cost: each scheduled message looks at the jobs that are out.
