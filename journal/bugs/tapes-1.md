# tapes-1: a restarted gateway went safe for one actor's stop, and was then handed another's older move

Status: fixed

Found by an independent test of the gateways (a model), with two actors of one shard and no fault. Script: `testing/bugs/tapes/older-move-reaches-new-gateway.py`.

Cause: the fix of [gates-2](gates-2.md) put the last stop's time in the welcome only where several shards command the endpoint. It assumed that one shard orders its own commands, but that holds only for each actor's.

Fix: every welcome has the times of the last two actors' safety commands, so each actor is judged by another's.

Test: `shared_gate::an_older_move_does_not_reach_a_gateway_that_attached_after_the_stop` in `crates/tidegate/tests/turns`.

Cost: up to two times in each welcome.
