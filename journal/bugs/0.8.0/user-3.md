# user-3: a rotation by the manual left every running stop button dead

Status: fixed

Found by an outside test (a model), in 3 of 3 runs. No step said to restart clients. After `key rotate retire` a button's program ran on, `status` was healthy, and a press braked nothing.

Cause: nothing knew who still used the old secret.

Fix: from `add` on, each node names the running clients whose keys are not of the new secret, in the alert `old_secret_in_use`. `retire` asks the nodes, and refuses while there is one, or if no node answers under the new secret. The manual has the step. See [the decision](../../default-grants.md#rotations).

Cost: `status` fails during a rotation until the clients have their new keys, and `retire` waits up to 8 s for clients that have just ended.

Test: `a_secret_is_not_retired_while_a_running_client_has_a_key_of_it` in `crates/tidegate/tests/commands/guarding.rs`.
