# restores-2: one disk from before a restore stops its shard until an operator comes

Status: fixed

Found by an independent test of the fixes to restores (a model). All four nodes ran, and one disk was old. No shard served, and `status` named two sound nodes as the ones to choose between. `go-on-without` for the spare ended the wait with no loss. Its fuzzer, `testing/bugs/restores/pasts.py`, met such waits in 7 of 38 seeds.

Cause, as read from the code: a spare with no copy takes the abandoned seats by hearsay from the old disk. That disk's node then gives way, but the spare never does, since only voters that seat it can outvote it. As a rival its answer is dropped, so it counts as a silent witness. The wait came with the fix of [manual-5](manual-5.md), which stays, since that bug lost a stop.

It was found too late for 0.5.0.

Fix: a rival that holds no seat by its own log, and no entry that the candidate lacks, counts as heard once no other node of the zone is silent (`replication/roll.rs`). A commit of its history would be on some intact disk, whose node would object. The spare does not give way, and keeps what it has heard until the shard serves. The nodes that `status` names are [seats-2](seats-2.md).

Tests: `witnesses::spares_that_have_only_heard_of_an_abandoned_history_hold_up_no_start` and `pasts::*` in `crates/sim/tests/contract`, and `testing/bugs/restores/spare-that-heard-an-old-disk-blocks-start.py`. The model's walks with `--restores` check that it is safe.

Cost: none known. A shard still waits for an operator if a node outside its members holds a seat and a log in the other history, or if the old disk is one of a pair's.
