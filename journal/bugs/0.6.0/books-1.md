# books-1: a resume in a wide group ran again after a safety stop, and the machine moved

Status: fixed

Found by an outside check of clients' records (a model), on real processes with no fault. In 35 of 100 tries a gateway got the move after the stop's command.

Cause: other turns go ahead of a wide group's undecided member, which then runs again. That was barred for an ordinary stop ahead of a resume. But a safety stop never asks to go ahead, so any later turn had the resume run again, after the stop and without being judged.

Fix: a member whose kind can be a resume is never run again, whatever has come meanwhile. Its one turn lies before the stop, which supersedes its commands as in a narrow group. That covers timers, alarms and broadcasts too, and the check for ordinary stops is gone. To bar it only after a safety turn was rejected, since admission has by then counted on passing it.

Test: `wide_groups::a_resume_does_not_run_again_after_a_later_stop` in `crates/tidegate/tests/turns`. Without the fix the machine drives while stopped.

Runs: the case that found it moved the machine in 0 of 100 tries, and in 0 of 100 with a trip.

Cost: an actor's ordinary turns wait for the verdict of a wide group that resumes it.
