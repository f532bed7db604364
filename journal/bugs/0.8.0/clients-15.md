# clients-15: a node that restarted from seeds took one node's unapplied edit, and the shard halted

Status: fixed

Found in 0.8.0 by an outside test (a model), in 3 of 3 runs. The node had the agreed layout on its disk, and came back with another's edit. The shard served nothing 13 s later.

**Cause.** That of [fleet-17](fleet-17.md).

**Fix.** [Only `apply` changes a layout](../../only-apply.md), which also says what that costs.

**Tests.** `testing/bugs/run.py clients-15`, and those of fleet-17.
