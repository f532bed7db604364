# strain-11: beside a flood of bulk groups, control groups are refused while new bulk is accepted

Status: fixed

Found by an outside test under stress (a model), on real processes. 2,000 bulk groups a second named one crane. In four runs 6 to 24 of 100 control groups were refused, while about 1,100 bulk groups of the same seconds were delivered.

Cause: bulk leaves the first half of its slack free when it is booked, but it was booked back to back. As time moved on, every moment of the actor's calendar was taken.

Fix: where its actors have 16 bookings or more, a new normal or bulk group leaves a gap of three holds beside each run of six. To shut bulk out after each refusal of a control group was not tried, since the room that this makes lies seconds ahead.

Test: `floods::a_flood_of_bulk_groups_leaves_gaps_for_control_groups` in `crates/sim/tests/contract`. Without the fix all five control groups are refused. Ten earlier forms of the load had refused none in the simulator. This one gives the bulk a release, so that it cannot run ahead of its bookings.

Runs: the case that found it, with one core for each node. 0.6.0 refused 23 of 200 control groups in one run. With the fix, none was refused in three. That build also had the two attempts at [strain-9](strain-9.md).

Cost: those runs delivered 1,348 to 1,541 bulk groups, where 0.6.0 delivered 2,162.

The fix was undone for a while, because an accepted message then missed in `long-timers-beside-sequences`. A trace showed that it had only moved that seed onto another bug, an overdue timer ([drill-6](../drill-6.md#late-turns-that-push-accepted-ones)).

With the fix taken again, the case that found it had all 200 control groups delivered, in one run.

## Groups that are longer than a gap

Such a group was refused at once, since many groups waited for its actor. But bulk mostly runs long before its bookings.

Only groups of the same or a higher priority now count as that crowd. So the control group is tried as best-effort, and runs once the earlier bookings have. Until it has ended, its actors take no new group of a lower priority. As with messages, it is still refused if work that was accepted before it fills its whole window.

| Other option | Why not |
|---|---|
| Book it over the bulk. | That pushes groups at other actors, which this shard cannot see, so it would trade a refusal for misses. |
| Let it pass bulk that is ready. | Two shards could then grant their actors to different groups, and each wait for the other. |
| Longer gaps. | They only move the length from which it fails. |

Tests: `floods::a_flood_of_bulk_groups_leaves_room_for_a_long_control_group`, which was expected to fail, and the one after it.
