# quay-4: while another zone was down or held, a group with a shared machine moved only its partner

Status: fixed

Found in 126486ea by an outside test (a model). Ten of ten groups were delivered, the crane got ten moves and the belt none, in 6 of 6 runs.

Cause: The gate barred the belt for the other zone's sake, and did not tell the healthy shard.

Fix: As for [quay-3](quay-3.md).

Cost: none beyond that one's.

Test: `hoists::tandems::a_group_fails_whole_while_another_zone_bars_its_shared_machine`.
