# edits-1: a stop that became a trip in the upgrade from 0.4.0 had not stopped its set

Status: fixed

Found by a reading of the code (a model). It is what the fix of [tools-3](tools-3.md) left. On the stored data of 0.4.0, a truck joined the yard with no stop.

Cause: a shard without the note of its start took the upgrade for its first start, at which no set can have been stopped.

Fix: a shard that has ever logged its rules has run. Each stop that it begins to watch then counts as sent. The digest that 0.4.0 logged leaves out the trips, so it cannot show that they are unedited. The set's members are not taken for added, as they are after other edits: that would put back those who had left. What that leaves is open as [rests-7](rests-7.md).

Test: `stored::a_stop_that_becomes_a_trip_after_an_upgrade_has_stopped_the_set` in `crates/tidegate/tests/api`. `edited_sets::a_member_that_was_stopped_before_its_stop_became_a_trip_keeps_the_set_stopped` in `crates/tidegate/tests/turns` tests what is still taken from the members' history.

Cost: after the upgrade from 0.4.0, each changing set with trips stops its joiners until its resume is broadcast, even with no edit.
