# stops-10: while a shared interlock was split, a delivered closing was lost

Status: fixed

Found by an outside test of rules, stops and brakes (a model). `apply` gave carts an interlock of their own. A cart then drove on 4 of 224 keys that another had closed during the edit.

Cause: in step 1 the first rule had only its new scope, and the new rule drops what it has heard when it starts. By reading, a rule on one actor lost closings in the same way beside a new shared one. And a shared `requires` that was split let messages by until the new rule's keeper had it.

Fix: through step 1 the earlier version holds whole. A `requires` or `window` beside which a new shared rule holds the same kind keeps its old version until step 2. See [Versions of rules](../../rule-versions.md).

Test: `no_closing_is_lost_while_an_interlock_is_split` and `nothing_runs_without_a_permit_while_a_shared_requires_is_split` in `crates/sim/tests/synchronizers/edited.rs`, and the swarm of edits.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control. They closed 269 and 195 keys.

Cost: an edit of a shared interlock, separation or demand now withdraws waiting commands, as a rename does.
