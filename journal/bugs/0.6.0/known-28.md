# known-28: a rule on the time of sending trusts the client

Status: open

Found by an outside reading of the manual and the journal (a model). A client states when it sent each message, so one that lies can pass a rule that goes by that time. No correct client does. The other [limits of security](../../../docs/security.md#limits) break no promise.

No node can check that time: a message that claims to be old looks like one that was slow, and one that claims to be new like one that was just sent. To count `not_before` from the arrival would stop the first lie, but would make honest messages late by their journey, and `Terms::backdate` exists to state an earlier time. Nothing stops the second. So no fix was built.

Test, expected to fail: `decided::open::a_client_cannot_skip_a_wait_by_saying_that_it_sent_earlier` in `crates/tidegate/tests/turns`.
