# records-4: a leader that had been cut off later sent no safety commands

Status: fixed

Found by an independent check of a record against the promises (a model), in 14 rounds of a random load. It took a crashed gateway, and a leader that was cut off for 0.4 s as the next one attached. When that node led again, stops were `Delivered` and the gateway was told nothing. Script: `testing/bugs/records/cut-off-leader-swallows-brake-commands.py`.

Cause: that of [records-1](records-1.md), with no restore. An attachment marks all earlier commands as received. The replica kept that number when the entry was overruled, and later commands had the same numbers.

The first fix of records-1 treated it as a matter of restores, and left the log's number mixed with the gateway's word.

Fix: a replica keeps only what the gateway has told it, and reads the log's number anew each time.

Test: `reused_numbers::a_leader_whose_entries_were_overruled_sends_every_command_when_it_leads_again` in `crates/sim/tests/contract`.

Cost: none known.
