# restores-2: one disk from before a restore stops its shard until an operator comes

Status: open

Found by an independent test of the fixes to restores (a model). All four nodes ran, and one disk was old. No shard served, and `status` named two sound nodes as the ones to choose between. `go-on-without` for the spare ended the wait with no loss. Its fuzzer, `testing/bugs/restores/pasts.py`, met such waits in 7 of 38 seeds.

Cause, as read from the code: a spare with no copy takes the abandoned seats by hearsay from the old disk. That disk's node then gives way, but the spare never does, since only voters that seat it can outvote it. As a rival its answer is dropped, so it counts as a silent witness. The wait came with the fix of [manual-5](manual-5.md), which stays, since that bug lost a stop.

No fix has been tried: it was found too late to change the protocol and check that with the model.

Test, expected to fail: `testing/bugs/restores/spare-that-heard-an-old-disk-blocks-start.py`.
