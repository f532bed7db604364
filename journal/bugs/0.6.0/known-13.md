# known-13: after a takeover, `Report::held` can overstate

Status: open

Found by an outside reading of the manual and the journal (a model). It counts all of an inherited report's wait, whether a group held it or not. The drills' checker takes that figure as an excuse for lateness. It came with the fix of [swarm-4](../swarm-4.md).

No fix was built. A hold could be logged as it ends, but a long turn that dies with its leader leaves no record. The figure would then be too short, and the checker would call a report late that was held.

Test, expected to fail: `open::waits::a_report_that_only_waited_for_a_new_leader_was_not_held` in `crates/sim/tests/contract`.
