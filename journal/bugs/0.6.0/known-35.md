# known-35: late reports in record checks were never explained

Status: partly fixed

Found by an outside reading of the manual and the journal (a model). One was 55 ms past its bound, with no wait for a core. An added member's came up to 1.5 s late while it entered its set.

[The refused work](../../refused-work.md) traced the second: entering holds the actor's ordinary turns, and neither `Report::held` nor admission counts that, so accepted messages miss too. The simulator shows both on this code. Now nothing is accepted for an actor that waits for a set's stops, and a report counts that wait as held. Both tests in `crates/tidegate/tests/turns/entering.rs` failed without that. Cost: such messages are only waitlisted. It must also keep such an actor's messages off the plain path. Its own checks had three more reports that were 2 to 11 ms late, and one round in which 59 turns ran only as the nodes were stopped. None of those was traced.

The rest has no test but `testing/bugs/records/soak.py`, which rarely shows one.
