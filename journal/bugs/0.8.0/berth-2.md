# berth-2: a late stop's repeat replaced it, so a machine that had left the set lost the stop

Status: fixed

An outside test (a model) found it on real processes, in 3 of 3 runs. A button was cut off as it stopped a dynamic set. A member left, and the button repeated the stop. The leaver got no trip, turn or row, and took the next move.

**Cause.** A sender and a witness each kept only the latest of like stops, and the leader judges membership by a stop's date.

**Fix.** For a dynamic set both keep the first as well. A gateway still keeps only the latest, since its request gets a default stop if that one is void.

**Cost.** Up to two entries for such a stop, where there was one.

**Left,** and fixed since: the stops between the first and the latest: [late-4](late-4.md).

**Test.** `carried_stops::a_member_that_leaves_between_a_late_stop_and_its_repeats_keeps_the_stop`.

The find's script and its control then passed once each on real processes.
