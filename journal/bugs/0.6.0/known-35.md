# known-35: late reports in record checks were never explained

Status: partly fixed

Found by an outside reading of the manual and the journal (a model). One was 55 ms past its bound, with no wait for a core. An added member's came up to 1.5 s late while it entered its set.

[The refused work](../../refused-work.md) traced the second: entering holds the actor's ordinary turns, and neither `Report::held` nor admission counts that, so accepted messages miss too. The simulator shows both on this code. Its fix was taken as 3cce5774, and undone. A message with a far release that was sent just after the cluster's start then got no word of acceptance, which a Python test caught. It must also keep such an actor's messages off the plain path. Its own checks had three more reports that were 2 to 11 ms late, and one round in which 59 turns ran only as the nodes were stopped. None of those was traced.

Admission now [allows for the wait](../starts-1.md). `Report::held` now counts it (`entering::a_report_says_how_long_it_waited_for_its_actor_to_enter_a_set`). The report still waits, since its turn could move a machine whose new set is stopped. And [a later check](../../record-check-of-0.8.0.md#every-failure) had one more that was late with no explanation.

The rest has no test but `testing/bugs/records/soak.py`, which rarely shows one.

Two rounds of the witness before 0.9.0 had one more each, with no stall. A command's `Unconfirmed` came 2.3 s after its deadline, beside a killed node and a cut-off one, and about 340 ms after the last of those faults had ended. A group's `Delivered` came 376 ms after its deadline, after a power cut. Neither was traced.
