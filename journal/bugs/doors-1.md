# doors-1: a planned restart in another zone made a healthy shard's held commands expire

Status: fixed

Found by an independent test of the fixes to timers and gateways (a model). The fix of [tapes-2](tapes-2.md) caused it. For up to 1.2 s no command that had waited was handed over. Script: `testing/bugs/doors/other-shards-restart-loses-held-moves.py`.

Cause: the gateway asked only the leader that it knew. With no stream from that shard, it heard of the next one only in its next round.

Fix: it asks all three replicas, which pass the question on.

Test: `shared_gate::a_planned_stop_of_another_shards_leader_costs_no_held_move` in `crates/tidegate/tests/turns`.

Cost: each question is sent three times, and can be answered three times.
