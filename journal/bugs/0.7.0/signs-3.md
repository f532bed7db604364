# signs-3: a drill's report charged lasting damage to a later fault

Status: fixed

Found by a test of 0.7.0's report (a model). A shard's three nodes were wiped at 3 s, and another node paused for 30 ms at 12 s. The wipe was charged with 5 stops, "no fault" with 76, and the pause with 65 other messages.

Cause: a fault reached only until a second after its end. The pause was compared with a rate that the healthy first seconds had thinned.

Fix: a fault reaches on for as long as [its damage lasts](../../blaming-faults.md#damage-that-lasts).

Test: `damage_that_lasts_is_charged_to_its_cause_and_not_to_a_later_fault`.

Cost: none.
