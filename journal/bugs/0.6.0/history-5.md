# history-5: a zone's stop was called braked, yet its set forgot it and a joiner drove in

Status: limit, for a stop that was never accepted

Found by an outside check of a record under faults (a model). Only one replica received a set's stop, during a cut. That node and the tripped gateway were restarted before the cut ended. A joiner then drove, in 4 of 4 runs.

Cause: both witnesses kept the stop only in memory. By reading, a replica that lost its seat meanwhile never told of it either.

Fix: a replica writes such a stop beside its clock marks once it has waited 10 ms with no second log having it, or 50 ms uncommitted. It tells the replicas of it, seated or not, until its own log or the leader's answer shows the commit.

The trip does not wait for that write, since it must need no disk. If the replica and every tripped gateway die before the write ends, nothing is left from which any node could know of the stop, and its sender has been told `Unconfirmed`. Only stopping every set of each crashed gateway would cover that, and then one machine's crash would keep all joiners out of its zone.

Test: `witnessed_stops::*` in `crates/tidegate/tests/turns`, and `testing/bugs/turns/trip-outlives-restarts.py` in CI.

Runs: The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control. The script in CI fails on 0.6.0 too.

Cost: two small writes for a set's stop that is that slow. The replica's note grows at its end, so old notes still decode. After a reboot of the witness nobody knows the stop's age, so it stops the set although a resume may have come since.

It stays open for the time before that write ends, and no fix exists that keeps joins going with one node down. Take two runs in which a node and a gateway die together. In one, they had just had a stop, whose sender is gone. All who are left have had the same inputs in both runs, so they admit a joiner in both or in neither. For an empty set there is no gateway, so every death of a node would have to stop every set that it serves. Writing at once would only shorten the time, at the price of a write on each replica for each stop.

`witnessed_stops::a_stop_outlasts_a_witness_that_dies_before_its_write` is expected to fail.

The argument was checked again for 0.8.0, and holds. The hold after a restart does not apply, since the other two replicas ran on. The manual now says to repeat a stop until it is `Delivered`.

Deputies at first wrote nothing, which widened the gap to a zone's whole outage. They are now [witnesses too](../../dead-zones.md#a-sets-stop-outlasts-its-gateways).

The proof needs the sender to be gone, but up to 0.8.0 a living client dropped its stop too ([admitted-9](../0.8.0/admitted-9.md)). A sender now [repeats it until it is logged](../../carried-stops.md). What is left is the death of the sender, every witness and every tripped gateway within that time.
