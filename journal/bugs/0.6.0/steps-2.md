# steps-2: a machine with no trip that is added to a stopped set is not stopped

Status: fixed

Found by models during [the refused work](../../refused-work.md). A set was stopped, and an edit of the cluster file then added a member. With no trip it had no default stop, so **it could drive**. In a fixed set, so could one with a trip.

Cause: only a changing set's warden knew of a set's stops, and only of trips.

Fix: each shard logs whom the file lists in each set. A new member waits until the set's shards have said whether any member is stopped. If one is, it gets its default stops, or is held. See [what stands in for a stop](../../stand-ins-for-stops.md).

That left three cases, since the stop was known only by the members that it stopped. [A set now remembers it](../../sets-remember-stops.md).

| Case | Fix |
|---|---|
| All those members have left, by an edit, by `leave` or by retiring. | Their shard logs the stop for the set, and new members ask it. They also ask a changing set's warden. |
| The edit comes with the upgrade from 0.6.0. | The first leader logs the lists of the layout that 0.6.0 ran. |
| The set's lowest shard is new too. | The lowest shard that has run is asked as well. An edit is known by a digest of the members, and no longer by the number of shards. |

Reading showed one more: a `stop` with an ordinary handler passed for one that the history pairs with its resume, so it was never seen. An actor that calls `join` gets only trips, as the manual says.

Tests: `added_members::*` and `replaced_members::*` in `crates/tidegate/tests/turns`. Four of them failed before this fix, among them one that stops, resumes and edits at random. That one then passed 1,000 fresh seeds. In CI, `testing/bugs/turns/added-machine-is-stopped.py` appends a shard, and `edited-in-the-upgrade.py` starts from data that a real 0.6.0 wrote.

Cost: after such an edit the new machines wait for every shard that has ever had members of the set. At a first start they wait for its lowest shard, and for the lowest that has run. `tidegate release machines` ends either wait. A new member needs a needless resume if another has ever had an ordinary stop, or a safety message that is paired with no resume. After an upgrade from before 0.6.0, every set's machines need a resume if any machine is stopped.
