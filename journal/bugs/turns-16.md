# turns-16: a zone that was stopped before an edit let a joiner in

Status: fixed

Found by an independent test of sets and turns (a model). The edit gave a fixed set `may_join`, or renamed the trip's stop. Script: `testing/bugs/turns/edit-forgets-sets-stop.py`.

Cause: the warden knew only of broadcasts to a set that was changing then, and by the stop's kind.

Fix: an open stop whose trip is gone passes to the trips that share its stop or its resume, or else to all. Each shard logs which stops it has been watching for a set. When that grows, a member that is stopped stops the set.

Test: `stopped_sets::a_sets_stop_outlasts_an_edit` in `crates/tidegate/tests/turns`.

Cost: a broadcast to a fixed set cannot be told from a stop of one machine, so after such an edit, and at the upgrade to 0.5.0, one stopped member makes the set stopped until its next resume.
