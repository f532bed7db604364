# reports-7: a revocation waited 9 s while the name server was silent

Status: fixed

**Found by** an independent test of what the code assumes of Linux (a model).

**How it showed.** A second revoked key went on resuming a crane for 9.3 s after its SIGHUP, and a SIGTERM took 9.4 s.

**Cause.** The thread that takes signals also read the cluster file, which looks up every name.

**Fix.** That reading has a thread of its own.

**Test.** `crates/tidegate/tests/commands/outlasting.rs`: `a_cluster_file_that_is_slow_to_read_holds_up_no_signal`.

**Cost.** One idle thread in each node.
