# dock-1: a lost node that returns with an empty directory undoes `--accept-loss` and every `apply` since, and the cluster stops

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

- **Kind:** a confirmed change is lost, and no stop is confirmed.
- **Takes:** The survivor missed some versions (it was down). The others lose their data disks, and keep `layouts/`, which the manual puts on another volume. `--accept-loss` with two new nodes, `go-on-without`, a new rule. Then one lost node is taken back, and started empty. The lost line must have the higher number (here 7 against 5; an edit of rules takes two).
- **Seen:** Within 6 s every node has the lost version 7. The confirmed rule is gone, n2 is in service again, and n3 and n4, which hold the shards, are in no layout. All three "need a restart, to leave out node n3, n4". Stops are `unconfirmed`.
- **Cause:** `--accept-loss` forks the line of versions as a restore does, but `plan_loss` (operate/disruptive.rs) takes the next number in the same `Line`. `OutsideFiles::read_layout` gives the empty node its copy, and `Registrar::learn` takes any greater id. It is vault-1's mistake by another way.
- **Same mistake elsewhere (read):** `Head::descends_from` in a later `restore` on such a host. A client that ran through the loss keeps the higher number.
- **Runs:** 2 of 2. Control (its `layouts/` is gone too): 0 of 1.

Fix: the version of a loss skips 100,000 numbers (`Version::at_loss_after`). A count of losses in `Line` would be exact, but changes a stored form, and was not built.

Cost: large version numbers. The fix does not hold if the survivors had missed 100,000 versions. A later restore went wrong by it: [winch-1](winch-1.md).

Test: `testing/bugs/run.py dock-1`. The test of `--accept-loss` in `commands/applying.rs` now expects version 100002.
