# reach-2: an old key file brought back a secret that had been rotated out

Status: fixed

It was a lead, which a test then showed. Cause: nodes remembered revoked names, but not secrets.

Fix: a node that has read a file with an old and a new secret, and later one with only the new, keeps a digest of the old in `rotations.json`, and never takes it again. Counting any secret that a file lacks as rotated out was rejected: one wrong file would then bar the right one.

Test: `an_older_key_file_undoes_no_rotation` in `crates/tidegate/tests/commands`.

Cost: to undo a rotation, an operator must delete that file on every node. A node that saw no step of the rotation, or has lost its disk, does not know of it.
