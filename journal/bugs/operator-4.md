# operator-4: nodes handed out the layout that they had started with

Status: fixed

Found by an independent test of the operator's tools (a model). `status` and `drain` by address did not know of nodes that were added or retired since. See `testing/bugs/operator/stale-published-layout.py`.

Cause: the layout was published only at the start.

Fix: it is published again whenever the nodes change.

Test: the test of adding a node in `crates/tidegate/tests/commands.rs` names the new node by way of an address.

Cost: none.
