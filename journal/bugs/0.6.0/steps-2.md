# steps-2: a machine with no trip that is added to a stopped set is not stopped

Status: open

Found by models during [the refused work](../../refused-work.md). A set was stopped, and an edit of the cluster file then added a member. With no trip it had no default stop, so **it could drive**. In a fixed set, so could one with a trip.

Cause: only a changing set's warden knew of a set's stops, and only of trips.

Fixed so far: each shard logs whom the file lists in each set. A new member waits until the set's shards have said whether any member is stopped. If one is, it gets its default stops, or is held. See [what stands in for a stop](../../stand-ins-for-stops.md).

Left: such a stop is still known only by the members that it stopped. So it is missed if all of those have left the set by then. It is also missed if the edit comes with the upgrade from 0.6.0, which logged no lists, or if the set's lowest shard had never run before the edit. An actor that calls `join` gets only trips, as the manual says.

Test: `added_members::*` in `crates/tidegate/tests/turns`, of which `one_that_replaces_all_the_stopped_members_is_held` is expected to fail. `testing/bugs/turns/added-machine-is-stopped.py` appends a new shard, in CI.

Cost: after such an edit the new machines wait for every shard of the set, and at a first start all its machines wait for its lowest shard. `tidegate release machines` ends either wait. A new member needs a needless resume if another has ever had a safety message that is paired with no resume.
