# fleet-2: a set was called braked while an added machine drove

Status: fixed

Found by an outside test, in 7 of 7 runs. The set had a retired member. One node, the button and the gateways were cut off together, and `apply` added a machine without waiting for any of them.

Cause: one old member's gateways were enough to guard the fence. A retired member has none, so it always passed, though `braked` did not need its word.

Fix: no member is chosen as a guard. Each shard answers for itself, once all its gateways in the set or all its relays have the fence, or [the lease](../../gateway-lease.md) is over.

Cost: with a gateway and a relay both silent, new members start 12 s later. Before, they did not start at all.

Test: `growing::leases::a_retired_member_lets_no_new_one_move_under_an_old_word`.
