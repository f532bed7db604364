# admitted-4: a timer that was set before an emergency stop undid it, if its handler sent the resume

Status: fixed

The manual admitted it for a restore. An outside test showed it in 4 of 4 runs with one, and in 3 of 3 with no fault at all.

**Cause.** A timer was dated from its setting only if its own kind was a resume. What its turn sent was dated from that turn.

**Fix.** Every timer logs when it was set. What its turn sends [counts as decided then](../../carried-stops.md), and likewise for a rule's alarm. Stops still count from the turn.

**Cost.** About 5 bytes for each timer. An actor that sends a stop and sets the timer for its resume in one turn must now set it on the stop's outcome. The date reaches one step only: a program that polls still resumes a period later, unless the rules pair its stops.

**Test.** `a_timer_that_was_set_before_a_stop_sends_no_resume_that_undoes_it`, in `turns/carried_stops.rs`.
