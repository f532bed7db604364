# admitted-22: an old key may resume, or attach as another machine

Status: open

Found by an outside test of what the manual admitted (a model), in 4 of 4 runs. A stop button's key from 0.3.0 sent `resume`, and it was delivered. After a `count` was raised before the first start, the key for `horn/0` attached as `motor/2`.

Cause: a grant from before 0.4.0 has no kinds, which is read as all of them. One from before 0.5.0 holds its endpoints by number.

Fix: in part. A safety key whose file has no `kinds`, and that is no operator's, is now read as `key issue` would make it: it may send all but resumes. The client claims that narrower grant, and the node enforces it. A node takes the key of the wider grant as proof of the narrower, which gives nobody anything. Every file of 0.4.0 or later has the line, so those work as before.

What is left:

- The key's holder can add `kinds = "all"`. The file is then the one that 0.6.0 writes for `--any-kind`, and must work. Only `key revoke` or a rotation ends that.
- Numbered endpoints. The numbers are right for every cluster that has run since the key was made, so refusing them would detach working gateways. A new cluster could refuse them, but nodes whose volumes are late at the upgrade look new too. A new cluster under such an old secret now waits for an order anyway, and the manual says to make new keys.

Tests: `a_stop_button_cannot_resume_unless_its_key_says_so`, on real processes, fails without the fix. `open::trust::a_stop_button_s_key_from_before_grants_had_kinds_cannot_resume` has the grant of the edited file, and is expected to fail.

Runs: the finder's script now stops in its set-up, at that wait. With the order added, and keys of the real 0.3.0, the resume was refused and the gateway still attached as `motor/2`, in one run. Its control passed.

Cost: a key from before 0.4.0 that is meant to resume must be issued anew.
