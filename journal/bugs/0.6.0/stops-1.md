# stops-1: an edit of the rules let an old resume undo a delivered stop

Status: fixed

Found by an outside test of rules and stops (a model). Between a stop and an older resume, `apply` added or removed a trip, or added an interlock. The resume ran, though each file alone superseded it.

Cause: a stop had three possible dates. The file of its time chose which to write, and a later file which to read. A missing date counted as no stop.

Fix: [every stop is dated on its actor](../../dates-of-stops.md), whatever the file. That note also has the stops from before an upgrade, which the same tester suspected.

Test: `standing_stops::nor_after_an_edit` in `crates/tidegate/tests/turns`, over 25 pairs of files, and the two after it. All three failed before the fix. `testing/bugs/stops/old-resume.py` runs in CI.

Cost: see the note.
