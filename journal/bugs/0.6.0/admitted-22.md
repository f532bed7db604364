# admitted-22: an old key may resume, or attach as another machine

Status: open

Found by an outside test of what the manual admitted (a model), in 4 of 4 runs. A stop button's key from 0.3.0 sent `resume`, and it was delivered. After a `count` was raised before the first start, the key for `horn/0` attached as `motor/2`.

Cause: a grant from before 0.4.0 has no kinds, which is read as all of them. One from before 0.5.0 holds its endpoints by number.

Fix: in part. A safety key whose file has no `kinds`, and that is no operator's, is now read as `key issue` would make it: it may send all but resumes. The client claims that narrower grant, and the node enforces it. A node takes the key of the wider grant as proof of the narrower, which gives nobody anything. Every file of 0.4.0 or later has the line, so those work as before.

What is left cannot be fixed while keys of 0.6.0 work unchanged. A node sees only a claim and the key derived from it, and neither says which release made it.

- A button's holder can add `kinds = "all"`. Claim and key are then exactly those that 0.6.0 makes for `--any-kind`.
- A numbered grant is exactly what `NodeKeys::issue` of 0.6.0 makes from `Grant::endpoints`, though `key issue` no longer does. A client could refuse a file that lacks `endpoint_names`. But that would detach every working gateway with such a key, whose numbers are right once the cluster has run, and its holder could add the line.

Only `key revoke` or a rotation ends either, so the changelog's upgrade steps say to replace such keys.

Tests: `a_stop_button_cannot_resume_unless_its_key_says_so`, on real processes, fails without the fix. `open::trust::a_stop_button_s_key_from_before_grants_had_kinds_cannot_resume` has the grant of the edited file, and is expected to fail.

Runs: the finder's script cannot run. It starts a new cluster under a secret of 0.3.0, which now waits for `go-on-without`, since it looks just like an upgrade whose volumes are late. With that order added, and keys of the real 0.3.0, the resume was refused and the gateway still attached as `motor/2`, in one run. Its control passed.

Cost: a key from before 0.4.0 that is meant to resume must be issued anew.
