# gates-11: a lone replica said "go safe" for a stop, and then handed over the same actor's older move

Status: fixed

Found by an independent test of the gateways (a model). A resume's `drive` and a stop both counted during a fade, and the leader died. The machine drove after a delivered stop in 11 of 20 runs. Script: `testing/bugs/gates/older-safety-move-follows-warning.py`.

Cause: the warning, which came with the fix of brakes-14, left no trace on its line, and the replica went on repeating the earlier commands that it knew to be committed.

Fix: the line's earlier safety commands are superseded by a warning, as [other commands](gates-1.md) are.

Test: `shared_gate::nor_does_an_earlier_safety_command_of_the_same_actor` in `crates/tidegate/tests/turns`.

Cost: none.
