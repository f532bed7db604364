# safe-2: `key rotate retire` took nodes that refused its cluster file for a cluster that was down

Status: fixed

Found by an outside test (a model) of the fix of [user-3](user-3.md), in 2 of 2 runs. The operator's cluster file had an addition that was not applied yet. `retire` exited with 0, and a running button was shut out.

Cause: any failure to get an answer counted as "no node runs".

Fix: `retire` asks under the layout that is in force, as `key revoke` does. With no answer it refuses, unless it is given `--force`.

The same test also cut a button off during `retire`, which then passed. No node can know of a client that it does not hear, so the manual says to check those.

Test: `a_secret_is_not_retired_while_a_running_client_has_a_key_of_it` in `crates/tidegate/tests/commands/guarding.rs`.
