# admitted-8: a heartbeat ended a stop that was in a group with a move

Status: fixed

It had been called a limit, as [dates-8](../0.6.0/dates-8.md). An outside test showed it in 4 of 4 runs: the stop never ran, and the next move was handed over.

**Cause.** A group is all or nothing, so any failure of the move lost the stop. A safety message to the move's actor was enough.

**Fix.** A group that has a stop and a member that is none always fails, as `InvalidGroup`. So the program fails in its first test, and not in a rare race. An actor's group is refused as it is sent. A client has no rules, so each vote says how many of its members are stops, and the coordinator aborts the group. That also covers a group that a rule gathers.

**Cost.** A program that sent such a group must send the stop by itself. Each vote is one byte longer.

**Test.** `a_safety_turn_ends_no_group_of_stops_and_a_group_with_a_move_is_always_refused` and `a_clients_group_that_mixes_a_stop_with_anything_else_is_refused`, in `crates/tidegate/tests/turns`. The first replaces a test that demanded that such a group ran.
