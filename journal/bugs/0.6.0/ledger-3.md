# ledger-3: no ordinary resume ends a hold

Status: fixed

Found by an outside check of records under restores (a model), in 5 of 5 runs. The fix of [admitted-2](admitted-2.md) caused it. An actor with ordinary handlers for `stop` and `resume` stayed held through its resume.

Cause: only safety turns were looked at.

Fix: an ordinary resume ends the hold too, and the commands of the turn that ends it pass.

Test: `holds::an_ordinary_resume_ends_a_hold_and_its_own_command_passes` in `crates/tidegate/tests/turns`.

Runs: on real processes the outside script, its control and `--restart` passed, once each.

Cost: none.
