# clients-10: a gateway that should wait for the cluster quits at once if its seeds' names are not found yet

Status: fixed

An outside test (a model) found it in 0.8.0. `watch` with seeds whose names could not yet be found exited at once, in 3 of 3 runs. So did Python's `connect(..., wait=True)`.

**Cause.** Only silence made a waiting client try again.

**Fix.** Names that cannot be found do too, once a second.

**Test.** `testing/bugs/run.py clients-10`.
