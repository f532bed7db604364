# backlogs-3: groups that were long since delivered stalled the next leader

Status: fixed

An independent test of backlogs (a model) found it. After 60,000 groups with an hour each had been delivered, killing one node
failed 131 to 154 of 2,400 stops, on shards that it never led (`testing/bugs/backlogs/decided-groups-stall-takeover.py`).

A decision is kept until its group's deadline, and a new leader took them all on in one step. The stall deposed it, and the next did the same.

Now it takes on 256 in each tick, and at once any group of which it hears a vote or an acknowledgement, so that none is decided afresh.
The script fails 0 of 2,400 stops, and so does its control.

The test is in `crates/sim/tests/contract/decided_groups.rs`. Without the fix, one step takes on all of its 2,000 groups.

The cost: after such a takeover, the coordinator's own reminders and its forgetting begin later, by a tick for each 256 decisions.
The first step still copies the groups' ids, and kept decisions are still in no budget.
