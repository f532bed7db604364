# winch-8: a lost node that is taken back empty spreads a lost fence, and no broadcast is confirmed again

Status: fixed

Found before the release of 0.9.0 by an outside test (a model), in 2 of 2 runs.

`--accept-loss` had lost an addition. A lost node was taken back with an empty directory, and reached the others a second late. So it started on the lost version in its `layouts/`. From then on every broadcast of every client was `Unconfirmed`, and no machine was called braked. A rolling restart did not help.

Cause: the node announced the lost version's fence. Every process took any node's fence, passed it on, and never lowered its own.

Fix: an edition names its *branch*, which changes with each restore, accepted loss and full stop. Fences compare only within one. No process takes a fence from a node that is behind on another branch. One that comes to a new branch starts its fence anew, as after a restart, so a survivor that had only heard of the lost fence drops it too. That replaces the client's own way of dropping its fence after a full stop.

To ignore the fence of every node that is behind would need no branch. But the returning node soon has the newest version's number, while it still runs the lost one.

Cost: 2 to 6 bytes in each announcement. A client's broadcasts that are open when it lowers its fence are `Unconfirmed`.

Test: `growing::restoring::a_node_that_starts_on_a_lost_addition_spreads_no_fence_of_that` in `crates/tidegate/tests/turns`, and `testing/bugs/run.py winch-8`.
