# records-1: a node that had started on a disk from before a restore sent no safety commands

Status: fixed

Found by an independent check of a record against the promises (a model), as a `lost_brake` in a random run with restores. Ten stops were `Delivered`, and the gateway was told nothing. Script: `testing/bugs/records/old-disk-swallows-brake-commands.py`.

Cause: a replica keeps the highest number that each gateway has received. It took that from the abandoned log as it started, and kept it when the present state replaced that log. Once it led, commands up to that number seemed to have arrived.

Fix: the numbers are forgotten wherever the state is replaced, and cut back when entries are undone.

Test: `reused_numbers::a_replica_that_started_on_an_abandoned_disk_sends_every_command` in `crates/sim/tests/contract`.

Cost: a replica that has taken a snapshot may send a command once more, which the gateway drops.
