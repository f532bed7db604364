# outside-4: with the key in a read-only directory, `apply` never worked

Status: fixed

Found by an outside test of saved files and deployments (a model). Every node refused, and a revocation left the cluster unhealthy.

Cause: the copy's place followed from the key file's path alone.

Fix: if `layouts` cannot be made beside the key that `--keys` names, it is beside the cluster file's `keys`, where the unit and the image let it be written. `--layouts` names any other place.

Test: `a_key_in_a_directory_that_cannot_be_written_hinders_no_change`.

Runs: The finder's script and its control each passed once on real processes.

Cost: a node with no writable place is unhealthy from its first start.
