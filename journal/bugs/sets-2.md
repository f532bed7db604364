# sets-2: a stop that a rule raises to safety was turned back, and then refused

Status: fixed

Found by a reading of the code (a model), and shown in the simulator. On a link with 40 ms each way, a client sent a held message and then a stop at `control`, which a rule raised to safety with a deadline of 300 ms. The stop was refused as `DeadlineTooShort`.

Cause: the fix of [groups-1](groups-1.md) asks for a frame again when its clock sample is poor. It spared only the safety streams, and judged what could wait by the senders' deadlines. A raised stop travels in an ordinary stream, and has the rule's deadline.

Fix: no frame is turned back if a rule may raise one of its messages, or one that waits for it.

Test: `timing::a_stop_that_a_rule_raises_does_not_wait_for_a_better_clock_sample` in `crates/tidegate/tests/turns`.

Cost: a held message just ahead of a raised one gets no second sample, and can be refused as `clock_too_uncertain`.
