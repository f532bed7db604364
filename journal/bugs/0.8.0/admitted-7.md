# admitted-7: a stop was called braked on the word of a replaced gateway

Status: fixed

Found by an outside test, in 4 of 4 runs through a follower, and as often through fallback nodes. A node, the old gateway and the button were cut off together. 3 s and 15 s after a standby had taken over, the button was told that the machine had braked, while the standby drove it.

Cause: a node believed the latest gateway that it knew of, and a gateway confirmed trips however long it had been out of touch.

Fix: [a lease](../../gateway-lease.md).

Cost: after a crash, the default stop comes 12 s later if a replica or fallback node is silent. A zone that has been down for 10 s is no longer called braked.

Test: `growing::leases::a_replaced_gateways_word_lapses_before_its_successor_moves`, the others in that file, and `oracle::success_needs_a_word_and_a_word_lapses`.
