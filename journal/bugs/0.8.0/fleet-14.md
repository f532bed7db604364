# fleet-14: a node that was killed during an addition refused to start

Status: fixed

Found by an outside test, in 4 of 4 runs. Each start ended with "the cluster file contradicts the data". After a power cut no node started.

Cause: the node wrote the new actors to `layout.txt` as it took a version up, and another thread saved that version later. A start then had the new record and the old version. `keepers.txt` was written at the same point.

Fix: the thread that saves the version writes both records after it, and only if it was saved. A start already took records that lag.

Cost: none. The layout's thread no longer waits for those two writes.

Test: `a_node_starts_although_it_was_killed_before_it_had_saved_all_of_an_addition` in `crates/tidegate/tests/commands`. It holds a node before either write, and kills it there.
