# fleet-1: a joiner drove into an empty set whose stop was a success

Status: fixed

Found by an outside test, in 4 of 4 runs. `apply` had retired the set's witness. With the link between two zones cut, a button's stop succeeded, and a machine then joined and drove for as long as the cut lasted.

Cause: the client left retired actors out and chose another witness, in any shard. The primary owner still asked the shard of the first.

Fix: `Cluster::witness` names it for both, and it stays the same when it retires or when actors are added. If `apply` has added all of a set's actors, the primary owner asks the shards of all.

Cost: a join of such a set needs all those shards.

Test: `growing::retired::a_joiner_gets_the_stop_of_an_empty_set_whose_witness_has_retired`.
