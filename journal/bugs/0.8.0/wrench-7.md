# wrench-7: while a new zone has yet to start, a second `apply` makes every stop of a shared set fail

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other. The running machines do stop, but the button is told that its stop has failed, until the new zone runs. The manual tells it to repeat a stop until it is delivered.
- **Takes:** No fault. A zone is added with a machine in the quay, and some of its nodes are not there yet. A second `apply` adds an unrelated machine to the old zone.
- **Seen:** Before the second `apply` the quay's stop exits with 0. After it the stop is `unconfirmed` for the unborn machine, and exits with 1. The second `apply` is not refused: it has its version agreed, and then fails with "not in force yet on n3".
- **Cause (read in part):** `growing_from` (`crates/layout/src/growing.rs:105`) starts a new building from the parent's whole cluster, so the first addition counts as joined. `apply` asks for leaders only in the shards that the second addition touches.
- **Same mistake elsewhere:** None seen. A change of rules is refused meanwhile, and a revocation does no harm. But the unstarted zone also makes every `backup` fail, though it has no data.
- **Likely fix:** Refuse a change of actors or sets while the parent is building.
- **Runs:** 3 of 3. Control 0 of 2.

Test: `testing/bugs/run.py wrench-7` is expected to fail.
