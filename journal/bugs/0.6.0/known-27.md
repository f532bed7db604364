# known-27: one key can use up a node's room for envelopes and a shard's room for outcomes

Status: open

Found by an outside reading of the manual and the journal (a model). Neither room is shared out by key. A few thousand connections that acknowledge nothing make other clients' messages of that priority and below wait. The same mistake for sessions was [admitted-23](admitted-23.md).

No fix was tried.

Test, expected to fail: `open::trust::clients_that_acknowledge_no_outcome_leave_room_for_another_key` in `crates/sim/tests/contract`. With 1 MiB for a shard, 100 such clients let none of another's ten messages through. The room for envelopes has no test.
