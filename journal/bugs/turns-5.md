# turns-5: one type's resume ended the set's stop for another type

Status: fixed

Found by an independent test of sets and turns (a model). Two types paired one stop with different resumes. Script: `testing/bugs/turns/other-types-resume-clears-set.py`.

Cause: the warden kept one fact for each stop, and any of its resumes cleared that.

Fix: it keeps one for each pair of a stop and a resume.

Test: `stopped_sets::each_resume_ends_the_stop_for_its_own_actors` in `crates/tidegate/tests/turns`.

Cost: none.
