# strain-6: 1,024 bulk groups shut every control group out of their actors

Status: open

Found by an outside test under stress (a model), on real processes. A client booked 1,100 bulk groups for one crane, to run in ten minutes. All 40 control groups for that crane were refused, on an idle cluster.

Cause: `GROUPS_MAX` counts an actor's groups of all priorities together. No fix was tried.

Test, expected to fail: `open::admission::bulk_groups_that_are_booked_far_ahead_leave_room_for_control_groups` in `crates/sim/tests/contract`.
