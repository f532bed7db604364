# zones-4: a shard that borrows nodes was never found once it had moved

Status: fixed

Found by an independent test of zones and rules (a model). Buttons, gateways and other zones' actors could not reach it. See `testing/bugs/zones/borrowing-shard-never-found.py`.

Cause: the search, and the leader's news of a move, covered only the zone of its first member.

Fix: both cover every node that can come to hold it.

Test: `finding::a_new_button_finds_its_shard_before_it_sends_though_that_borrows_nodes`.

Cost: none.
