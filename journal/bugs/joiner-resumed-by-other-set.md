# joiner-resumed-by-other-set: a joiner drove in a stopped set after its button had resumed another

Status: fixed

Found by seed 91001513 of `buttons::swarm`, one of 3,000, with no fault. It was never released. A rig was in the yard and entering the quay. A button stopped the quay, and the rig took that stop. The same button resumed the yard 28 ms later. The rig then joined the quay and drove, until the warden's list came 250 ms after the stop.

Cause: a stop that reached an actor while it was entering was kept as the actor's own, with no set. The reason was that the set's resume can pass such an actor by, and a member that lacks a resume stops every later joiner. But an actor's own stop ends with its holder's resume of any set.

Fix: the stop keeps its set, and is marked as early. It holds the actor as a member's does, and tells the warden nothing.

Test: `buttons::a_stop_that_races_a_join_does_not_end_with_its_buttons_resume_of_another_set` in `crates/tidegate/tests/turns`. Its first form tried only the last 6 ms before the state showed the join, and passed without the fix: reading the state had placed that moment about 70 ms too late.
