# overload-10: a leader was deposed each time a large backlog doubled

Status: fixed

An independent test of overload (a model) found it, with `testing/bugs/overload/backlog-doubles.py`.

The schedule's table of items was rebuilt in one step whenever it doubled, which took 30 ms at 524,000. Now the new table starts empty, and 256 rows of the old one move with each new page. The items that fall out of the table are in a tree, which never doubles.

With that alone the script still had 5 takeovers. The heap of deadlines was also copied whenever it doubled, and is now a tree too. The script then had 1, in one run on a busy machine.

The test of the table is `slab::tests::no_insertion_fills_a_new_table`. Items that have waited while many others passed take a little longer to find, and deadlines a little longer to watch.

It showed again when all scripts were run at d2fee8c and just before: 2, 5 and 2 takeovers on a busy machine, and 1, 1 and 2 on idle cores, where the control had none. The script fails from 2. What still grows in one step was not traced.

It is closed by a limit, five times what a port queues on a node. An accepted message counts for at least 1/262,144 of `shard_memory`, so priorities and senders share that number as they share the bytes. In one run on seven idle cores, the script had 102,749 accepted, the rest refused, and no takeover. A shard at the full 262,144 was not measured. Test: `slices::a_backlog_of_tiny_messages_ends_at_its_limit_and_leaves_room_for_others`.

A shard with 210,000 messages has since been metered in the simulator, though not on real processes. Three steps grew with it:

| step | units of work, where 30,000 are allowed | fix |
|---|---|---|
| The deadlines of messages that had gone were dropped at once. | 211,967 | About 1,024 a tick. |
| The alarms of as many senders with one release rang at once. | 316,671 | 4,096 a step. |
| One step while all wait for a rule or expire under it. | 204,059 | Dispatch passed over the heap's entries of all that had expired. It now passes 2,048 at a time. Expiry and resuming share [one budget](../long-steps.md). |

With as many senders under a rule, a step also took 36,672 while the shard filled.

Tests: `floods::a_full_shard_*` in `crates/sim/tests/contract`.
