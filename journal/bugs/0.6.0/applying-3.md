# applying-3: two `apply`s both exited 0, and the later removed the other's rule

Status: fixed

Found by an outside test of changing a cluster (a model). The second only meant to change a setting. An unlocked lift was delivered.

Cause: a file does not say which version it was made from.

Fix: `apply` refuses to undo what was never seen in its directory. See [What `apply` may undo](../../unseen-changes.md).

Test: `apply_undoes_nothing_that_came_from_another_directory_until_that_is_seen`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: a job that applies from a fresh checkout needs `layout` first, or `--base`.
