# books-4: a member that could no longer run was still gathered

Status: fixed

Found by an outside check of clients' records (a model), on real processes with no fault. An interlock closed on a member of an `atomic` rule that was waiting for its partner. When that came, both were missed with over 4 s left, in 10 of 10 tries. So it was if its permit went stale or its actor retired.

Cause: nothing looked at a member again once it had claimed its place. One that a stop had superseded was gathered too.

Fix: each sweep of the claims asks of 256 waiting members whether their actors live, and their own rules still allow them. The others are withdrawn from their keepers. One that is allowed again claims with its first time of arrival. If the keeper has gathered it before the withdrawal came, it joins that group, as if the closing had come just afterwards.

To wake the member when its cells change was rejected: dispatch does not ask the rules while the actor is in a long turn.

Tests: `unfit_members` in `crates/tidegate/tests/turns`. Those of the interlock, the permit and the stop fail without the fix. A retired actor did not show the bug in the simulator.

Cost: up to 256 looks at the rules every 5 ms, while members wait.
