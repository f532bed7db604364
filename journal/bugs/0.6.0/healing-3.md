# healing-3: a node says that it is ready while its shard is halted

Status: fixed

Found by an outside test of restores (a model). `/ready` answered 200 with no leader, in 3 of 3 runs.

Cause: a follower went on naming a leader whose node had restarted.

Fix: it forgets its leader when a session with a new run of that node begins.

Test: `going_back::a_follower_does_not_name_a_leader_that_has_restarted` in `crates/tidegate/tests/turns`.

Runs: the case passed, once.

Cost: none.
