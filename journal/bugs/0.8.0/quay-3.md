# quay-3: for 2 s after a crashed gateway was back, one crane of a tandem lifted alone

Status: fixed

Found in 126486ea by an outside test (a model). With one node down, ten lifts in 1.8 s were delivered, and only the partner's gateway got them, in 3 of 3 runs.

Cause: The shard learned of a successor's wait only as an open trip, which takes two calls a second apart.

Fix: Each call says what bars the shard's commands, and a gateway calls at once when that changes. Until its first call a successor counts as barred.

Cost: a call for each such change.

Test: `hoists::tandems::a_lift_fails_whole_from_the_moment_that_a_crashed_gateways_successor_waits`.
