# brakes-4: a watchdog's stop tripped nothing while the machine's shard lacked a quorum

Status: fixed

An outside test showed it in 6 of 6 runs. A `demand` sent a trip's stop to a set, and one member's shard had lost two nodes, or all three. That gateway heard nothing until it lost contact, after 10 s. The same stop from a handler tripped it in 3 ms.

**Cause.** An alarm travels to another shard wrapped, as `tidegate/alarm`. Replicas and fallback nodes looked for a trip of that kind.

**Fix.** [One function reads a stop](../../carried-stops.md) from any message, a wrapped alarm included. The alarm's turn closes the trip.

**Cost.** The shard logs which trip an alarm's turn will close. An alarm to an actor of the rule's own shard still does not trip: that shard has just had a quorum, and the turn brakes.

**Test.** `a_safety_alarm_trips_with_no_quorum` and `an_alarms_turn_closes_its_trip`, in `turns/carried_stops.rs`.
