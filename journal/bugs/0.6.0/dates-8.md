# dates-8: a heartbeat ends a declared stop that was sent in a group

Status: partly fixed

Suspected by an outside test of the fixes for stops (a model), and then shown in the simulator. It is [history-1](history-1.md) for a group.

Cause: a group is given back whole if a safety turn has sent to any of its members, whatever that member is.

Fix: the log says which members are stops, and only the others can be overtaken. If one of those is, the group still ends whole: its move must not follow what may be a stop, and a group is all or nothing.

Test: `standing_stops::ordinary::a_safety_turn_ends_a_group_only_for_a_member_that_is_no_stop` in `crates/tidegate/tests/turns`.

Cost: one more kind of author in the log.
