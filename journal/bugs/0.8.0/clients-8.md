# clients-8: running clients kept a node's address from an edit that was never agreed

Status: fixed

Found by an outside test, in 3 of 3 runs. One node had a SIGHUP with a typo in a new node's address. Clients went on calling that address after `apply` had added the node rightly, and a trip was lost once it held the only replica.

Cause: a client took the further nodes of any node's own edit. It then kept their addresses, as it does those of its own file.

Fix: a client follows only agreed versions, and the code that fetched edits is gone. So that no shard comes to depend on a node that clients do not know, a node that only an edit lists takes no part in any shard.

Cost: a zone that is cut off from most nodes can no longer add a spare by SIGHUP. It can still replace a host under its name.

Test: `a_node_that_only_one_other_has_been_told_of_gets_no_seat_and_reaches_no_client` in `crates/tidegate/tests/commands`.
