# operator-10: restoring copies that were made node by node erased all three replicas

Status: fixed

Found by an independent test of the operator's tools (a model). Each later copy told the earlier ones that they had left and returned. See `testing/bugs/operator/restore-node-by-node.py`.

Cause: a log was erased before anyone was known to have a better one.

Fix: such a log is kept, and marked *outdated*. Outdated logs are elected like any other. Beside a blank one they still count as a second bad disk.

Test: `histories::copies_that_were_made_one_by_one_while_others_stood_in_restore`.

Cost: two disks that are rolled back to before their nodes were reseated now pass for a restore, as other old copies always did. They used to make the shard wait.
