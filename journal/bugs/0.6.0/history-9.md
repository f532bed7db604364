# history-9: the last replica passed no trip to a gateway that had asked to attach again

Status: fixed

Found by an outside check of a record under faults (a model). Two nodes were down, and a gateway's program dropped its attachment and asked again. It got no trip in 10 of 12 clusters with the leader left, and in 9 of 60 with a follower.

Cause: a replica stopped serving a gateway when it left, and began again only once it was attached, which takes a quorum.

Fix: a replica serves whoever asks it to attach, with a key that allows it. A leave that another replica has passed on no longer ends that, since it can come after the next request. The list of listeners is now trimmed however it grew.

Test: `open_trips::the_last_replica_trips_a_gateway_that_is_still_asking_to_attach` in `crates/sim/tests/contract`, also for a new process.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: none.
