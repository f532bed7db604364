# stops-2: an old resume undid a later stop that was not its own trip's or rule's

Status: fixed

Found by an outside test of rules and stops (a model). An actor had two stops and one resume. Only one stop was a trip, or closed an interlock. A resume that had been decided before the other stop ran after it, and the machine drove.

Cause: a trip's resume was compared only with the last trip, and one that opened any rule only with that rule's closings.

Fix: [every stop is dated on its actor](../../dates-of-stops.md), and a resume must follow them all.

Test: `standing_stops::an_old_resume_undoes_no_stop_under_any_trips_and_rules` in `crates/tidegate/tests/turns`, over 27 files, and the stories after it. Both failed before the fix. `testing/bugs/stops/old-resume.py` runs in CI.

Cost: an actor with two independent stops, each with its own resume, now loses a pending resume to either. That is reported, and the resume can be sent again.
