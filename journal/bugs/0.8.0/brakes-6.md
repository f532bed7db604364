# brakes-6: a resume from before a stop freed a member that the stop had passed by

Status: fixed

An outside test found it. A button sent a resume and then a stop while it could not reach one member. That member took the old resume, in 3 of 3 runs.

**Cause.** The set passed its stop on only to members that had no stop of that holder, however old theirs was.

**Fix.** A later copy raises the date of the row in [the table of stops](../../stop-tables.md), and that date supersedes earlier resumes.

**Cost.** A copy that cannot be told from the one whose turn has run, within the clocks' error and at most 20 ms, counts as that one.

**Test.** `a_stop_that_passes_a_stopped_member_by_still_outdates_an_earlier_resume`, in `turns/buttons/rows.rs`.
