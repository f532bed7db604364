# user-6: `apply` advised a full stop for a new carrier, and no node started afterwards

Status: fixed

Found in 0.8.0 by an outside test (a model), in 3 of 3 runs. The carrier would have given a dynamic set another owner shard. After the advised full stop every node refused to start.

**Cause.** `apply` gave one help for every obstacle, and nothing checked an edit against the nodes' data before they were all down.

**Fix.** Each obstacle has its own help, and an old file is called old. `apply` advises `--full-stop` only after the nodes have vetted the version with the checks of a start.

**Tests.** `testing/bugs/run.py user-6`. In `commands`, `no_full_stop_is_agreed_or_advised_after_which_no_node_would_start`.
