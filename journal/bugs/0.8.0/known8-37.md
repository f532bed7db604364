# known8-37: a trip could wait while its client read `/proc/stat`

Status: fixed

**Found by** a reading of 0.8.0 (a model), and not by a run.

**Cause.** On a host that loses time to a hypervisor, a client's own thread read that file every 500 ms, with its driver locked.

**Fix.** Another thread reads it, and the client only takes the last answer.

**Cost.** One more thread in a process with clients, on such a host. Elsewhere it runs for a moment every ten seconds.

**Test.** `idle::tests::the_thread_that_asks_reads_no_file` in `crates/node`.
