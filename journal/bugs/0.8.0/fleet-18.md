# fleet-18: after an edit at a full stop, `apply` of a stale file took out a set that its user never saw

Status: fixed

Found in 0.8.0 by an outside test (a model), in 4 of 4 runs. `apply` listed "leave out set terminal", did it, and exited with 0. The set's buttons then stopped nothing.

**Cause.** `apply` guessed part by part what its user might not have seen. It checked sets only while the cluster had grown by `apply`, which a full stop reset.

**Fix.** `apply` replaces a file only if its user has seen the whole of the one in force. So a user whose directory lacks the last change must run `layout` first, even for a change that has nothing to do with it.

**Tests.** `testing/bugs/run.py fleet-18`, which now makes its change by `apply --full-stop`. In `commands`, `apply_undoes_nothing_that_came_from_another_directory_until_that_is_seen`.
