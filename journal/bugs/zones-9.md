# zones-9: `inspect` said STOPPED for good after an edit of a trip's resume

Status: fixed

Found by an independent test of zone stops (a model). The machine had been resumed, and drove. Script: `testing/bugs/zones/inspect-says-stopped-for-good.py`.

Cause: the stop was stored under the resume of its time, and only that kind cleared it.

Fix: a resume's record also ends the actor's stops that wait for a kind which is no resume any more.

Test: `stopped_sets::a_new_resume_ends_a_stop_on_record_from_before_it` in `crates/tidegate/tests/turns`.

Cost: each leader reads the table of stops once.
