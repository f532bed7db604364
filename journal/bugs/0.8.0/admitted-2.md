# admitted-2: a button was told "braked", and another button's resume then moved the machine

Status: fixed

The manual admitted it for joiners. An outside test showed it for members, in 12 of 12 runs. The first button's stop had reached only a fallback node, or a follower that was cut off.

**Cause.** Neither a trip nor a witness's note had the sender or the fields. So the actor got a default stop, which any resume ends.

**Fix.** Both [carry the whole stop](../../carried-stops.md), and the leader replays it in its sender's name.

**Cost.** A trip is larger. Fields of over 200 bytes travel only with the sender and the witnesses, so a default stop stands for them until one of those reaches the leader.

**Test.** `a_stop_that_only_trips_keeps_its_holder` and `fields_that_are_too_large_for_a_trip_come_with_a_witness_after_the_default_of_their_scope`, in `turns/carried_stops.rs`.
