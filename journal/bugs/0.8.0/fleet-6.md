# fleet-6: an empty dynamic set could not be resumed once a member had retired

Status: fixed

Found by an outside test, in 4 of 4 runs. Each resume was a success, but the set stayed stopped, and joiners got its stop.

Cause: the primary owner waited for the retired member's turn, and broadcasts passed that member by.

Fix: both ask `Cluster::recipients`, and a shard takes no actor for a member that the layout has retired.

Cost: none.

Test: `growing::retired::a_set_whose_members_have_retired_can_be_resumed`.
