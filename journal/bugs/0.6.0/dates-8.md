# dates-8: a heartbeat ends a declared stop that was sent in a group

Status: fixed. A group that mixes a stop with a move is [refused since 0.9.0](../0.8.0/admitted-8.md)

Suspected by an outside test of the fixes for stops (a model), and then shown in the simulator. It is [history-1](history-1.md) for a group.

Cause: a group is given back whole if a safety turn has sent to any of its members, whatever that member is.

Fix: the log says which members are stops, and only the others can be overtaken. If one of those is, the group still ends whole: its move must not follow what may be a stop, and a group is all or nothing.

Test: `standing_stops::ordinary::a_safety_turn_ends_no_group_of_stops_and_a_group_with_a_move_is_always_refused` in `crates/tidegate/tests/turns`.

Cost: one more kind of author in the log.

## Why the rest stayed in 0.8.0

A turn sends a group with a stop for one actor and a move for another. Before it counts, a safety turn sends to that other actor. Each way on breaks a promise:

| Option | What breaks |
|---|---|
| Send the stop alone | A group is all or nothing. |
| Send the group | Its move follows what may be a stop. |
| Hold the safety message | A stop waits for no ordinary turn, and the group does not exist yet. |
| Undo the turn, and run it after the safety turn | A heartbeat that is faster than the turn undoes it for ever. A second run can miss its deadline, and lose the stops that it sends alone. A turn that has voted in a group cannot be undone. |
| **End the group, and tell its sender** | The stop does not run, as when any other member of its group fails. |

So `Missed(Superseded)` is the true outcome of what the sender asked for, and a stop that is sent by itself is never ended so. The manual says to keep a stop out of any group that has a move. The test that demanded the stop is deleted: the one above demands the opposite of the same turns.
