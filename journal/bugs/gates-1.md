# gates-1: an older move followed the "go safe" that stood for a stop

Status: fixed

Found by an independent test of the gateways (a model). Two shards commanded one endpoint. One had a held `drive` there. The other sent a stop and lost its power, and its first node to return could only say "go safe". The machine braked, and then drove. The same happened to a new gateway that heard the two shards a second apart. Script: `testing/bugs/gates/older-move-follows-go-safe.py`.

Cause: only a safety command that had been received left a time in the gate, by which it judges other actors' commands. A warning and a welcome left none. The fixes of brakes-10 and brakes-12 had looked at the one path.

Fix: a warning counts as a safety command whose turn ended as the warning came, since its replica may have lost the time. A welcome carries the time of its shard's last safety command.

Test: `shared_gate::a_held_move_does_not_follow_a_lone_replicas_call_to_go_safe` in `crates/tidegate/tests/turns`.

Cost: a command that was made between the stop and the warning is superseded too.
