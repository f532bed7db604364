# signs-6: a resume's timer that a stop had superseded was a failed stop

Status: fixed

Found by a stress test of 0.7.0 (a model), in 4 of 4 runs with no fault. `status` exited with 1 and `stop_failed`.

Cause: `note_missed` in `leader/traces.rs` never asked whether the timer was a resume, as `note_decided` does for messages.

Fix: it asks. Reading that code showed the opposite error too: a superseded resume of an ordinary priority was taken off the failed stops, among which it had never been counted, and so could hide one. Only those of the priority `safety` are taken off now.

Test: `a_resume_timer_that_a_stop_has_superseded_is_no_failed_stop`, and `an_ordinary_resume_hides_no_failed_stop`.

Cost: none.
