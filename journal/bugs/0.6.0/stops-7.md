# stops-7: an edit of the trips ended the stop of an empty set

Status: fixed

Found by an outside test of rules and stops (a model). The set had had one trip's stop, and then the other trip's resume. An edit made that the resume of both, and the next joiner drove.

Cause: the warden passed the stop on to the new pair with its old time, and took the earlier resume for its end.

Fix: a stop whose trip is gone passes on with a time no earlier than any resume on record. The warden follows an edit before it hears anything else, so all those are from before the edit.

Test: `edited_sets::another_trip_s_resume_from_before_an_edit_does_not_end_the_stop` in `crates/tidegate/tests/turns`. Its first version passed on the old code, since that file's edits lose the clocks, and a resume then counts as older than any stop.

Cost: none.

That fix left an edit that moves only some actors to the other resume, so that the stop's own trip stays. The warden now [logs each candidate's trips](halts-4.md). It notes when an edit last moved somebody to each resume, and no resume from before then ends another trip's stop.

Test: `edited_sets::trips::another_trips_resume_from_before_an_edit_does_not_end_a_sets_stop`. Cost: if such an edit comes while only one of a set's trips is resumed, that one may need its resume again.

By reading, such an edit seemed to go unseen in the same stop as the upgrade. On real data from 0.6.0 it was the other way round: [every upgrade counted as one](halts-6.md). The warden now compares with [the rules that 0.6.0 ran](../../sets-remember-stops.md#edits-that-come-with-the-upgrade).

Test: the cases `moved` and `unmoved` of `testing/bugs/turns/edited-in-the-upgrade.py`, in CI. Only the second failed before.
