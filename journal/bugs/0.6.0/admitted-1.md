# admitted-1: a restore goes unnoticed, and a stopped machine drives

Status: fixed

Found by an outside test of admitted bugs (a model). It showed in 4 of 4 runs for each of a rolled-back volume, a renamed directory, a backup by 0.5.0, and a file system with no creation times.

Cause: only a changed creation time showed a copy.

Fix: a directory is a copy unless its [token](../../continuity.md) matches. [rollbacks-1](rollbacks-1.md) has the restores that still match.

Test: `crates/store/tests/continuity.rs`.

Runs: all four ways and the control passed, once each.

Cost: five more small files are written at each start. A node that loses `layouts/` counts as a copy.
