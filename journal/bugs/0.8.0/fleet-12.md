# fleet-12: every stop from an old cluster file failed after a machine had retired

Status: fixed

Found by an outside test, in 4 of 4 runs. `send --broadcast` reported the retired machine as refused, in 10 of 10 tries.

Cause: a new client sends a stop before it has the newest layout, and the shard answered `Retired`.

Fix: the shard answers a broadcast with `NotAMember`, which senders leave out. It still says `Retired` if the broadcast may have reached nobody else.

Cost: none.

Test: `growing::retired::a_sender_that_has_missed_a_retirement_still_stops_the_set`.
