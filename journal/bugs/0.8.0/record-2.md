# record-2: a reader that stood still during an `apply` stores the new machine's records under a false name

Status: fixed

An outside test (a model) found it in 0.8.0. A following reader was paused during an `apply`. It then wrote `"actor":"@1.1"` for a record of the new `carrier/3`, in 4 of 4 runs.

**Cause.** A page's actors were named from the layout that the client had when the page came.

**Fix.** A page waits for its sender's layout. [Complete reads](../../complete-reads.md) has the rule and its cost.

**Test.** `testing/bugs/run.py record-2`.
