# tools-6: an edit dropped a shared zone's stop for one type of joiner

Status: fixed

Found by an independent test of the operator's tools (a model). Script: `testing/bugs/tools/edit-drops-stop-for-one-type.py`.

Cause: an open stop whose trip was gone passed only to akin trips, which could be another type's. And a trip counted as new only if the set had never had its resume.

Fix: it passes to every trip that has not had its resume since.

Test: `edited_sets::a_stop_outlasts_an_edit_for_each_type` and `edited_sets::a_resume_from_before_the_stop_frees_no_type_that_is_added` in `crates/tidegate/tests/turns`.

Cost: renaming a trip in a stopped set makes its other trips need their resumes too.
