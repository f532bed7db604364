# known-13: after a takeover, `Report::held` can overstate

Status: fixed

Found by an outside reading of the manual and the journal (a model). It counts all of an inherited report's wait, whether a group held it or not. The drills' checker takes that figure as an excuse for lateness. It came with the fix of [swarm-4](../swarm-4.md).

Fix: `held` has only what the present leader has seen. The wait under earlier leaders is `Report::before_takeover`. The checkers add the two, and believe the sum as far as they believed `held`.

To log each hold as it ends would have kept one field. But a long turn that dies with its leader leaves no record, so the figure would be too short, and a checker would call a report late that was held.

Tests: `own_turns::a_report_that_only_waited_for_a_new_leader_was_not_held` in `crates/sim/tests/contract`, which was an expected failure, and the test before it.
