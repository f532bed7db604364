# gates-3: a safety command followed a stop that came during its turn

Status: fixed

Found by an independent test of the gateways (a model). A slow ordinary turn sent `drive` at `safety`, and another actor stopped the same endpoint meanwhile. The gateway got the stop and then the drive. Script: `testing/bugs/gates/older-turns-safety-move-follows-stop.py`.

Cause: the fix of brakes-10 compared the ends of the two turns. For an ordinary command the gate had always compared its turn's start.

Fix: a safety command carries its turn's start too, and is judged by that.

Test: `shared_gate::a_safety_command_does_not_follow_a_stop_that_came_during_its_turn` in `crates/tidegate/tests/turns`.

Cost: one more time on the wire for each safety command.
