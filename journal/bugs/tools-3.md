# tools-3: a joiner drove into a stopped zone after its stop had become a trip

Status: fixed

Found by an independent test of the operator's tools (a model). Script: `testing/bugs/tools/new-trip-forgets-zones-stop.py`.

Cause: the fix of turns-16 guessed from the members' history whether the set was stopped. That has only some stops, and any zone's resume clears it.

Fix: each shard logs that it has started, and which stops it watches for each set. A stop that it begins to watch later counts as sent then. Data from 0.4.0 or earlier has no such mark: see [edits-1](edits-1.md).

Test: `edited_sets::a_stop_that_becomes_a_trip_has_stopped_the_set` in `crates/tidegate/tests/turns`.

Cost: after such an edit the set needs a resume, even if it was not stopped.
