# strain-6: 1,024 bulk groups shut every control group out of their actors

Status: fixed

Found by an outside test under stress (a model), on real processes. A client booked 1,100 bulk groups for one crane, to run in ten minutes. All 40 control groups for that crane were refused, on an idle cluster.

Cause: `GROUPS_MAX` counted an actor's groups of all priorities together.

Fix: bulk is refused from 1,024 groups on, as before, normal from 1,280 and control from 1,536.

Test: `floods::bulk_groups_that_are_booked_far_ahead_leave_room_for_control_groups` in `crates/sim/tests/contract`.

Runs: the case that found it, once each with one core for each node. 0.6.0 refused all 40 control groups. Now all are delivered, also beside a flood of bulk groups with no release.

Cost: a change to a full calendar reads half as much again.
