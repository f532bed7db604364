# manual-3: a backup from before two of a shard's nodes were retired could not be restored

Status: fixed

Found by an independent test of the operator's procedures (a model). `status` said to start both retired nodes, which refuse, and `go-on-without` said that no shard waited for either alone. See `testing/bugs/manual/restore-after-two-retirements.py`.

Cause: a seat was given away only if exactly one member was unheard, and the advice ignored `retired`.

Fix: `go-on-without` gives both seats away at once if both nodes are retired, and says that the shard then goes on from one disk. `status` first names the way that loses nothing: take `retired` off, and start them on their copies. With all three retired, that is the only way.

Test: `a_backup_from_before_two_nodes_were_retired_goes_on_without_both` in `crates/tidegate/tests/commands/retiring.rs`.

Cost: none.
