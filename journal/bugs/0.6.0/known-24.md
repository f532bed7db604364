# known-24: two kinds of handler can still end or hang a node

Status: fixed

Found by an outside reading of the manual and the journal (a model). The memory guard does not see shared mappings, so a handler that fills one is not halted. A node that could get no standby thread runs stops on its own thread, and is lost if one hangs. Others then take over. [Host quirks](../../host-quirks.md) has the reasons.

Fixed: shared mappings. Reading a file in a tmpfs adds to the process's shared memory, and filling a mapping also to the machine's. A turn is charged the smaller growth. `a_shared_mapping_counts_if_a_turn_fills_it_and_not_if_it_was_full` in `crates/node/src/scales.rs` fails without that. No real node was made to fill a machine so.

Fixed: the stop that hangs. A node starts one spare worker, which runs stops while there is no standby. The I/O thread then runs no handler at all. If a stop hangs on that worker, the node still passes trips, votes and follows, and its later stops are taken over. A spare standby was weighed, but one slow stop would use it up, while a worker comes back.

Test: `a_node_that_has_no_thread_to_spare_outlasts_a_stop_that_hangs` in `crates/node/tests/cluster` fails without that.

Cost: one more thread, and two more small reads of `/proc` each time that long turns are weighed.
