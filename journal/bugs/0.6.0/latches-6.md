# latches-6: a resume by a timer ends no hold

Status: fixed

Found by an outside test of the fixes to holds (a model), in 2 of 2 runs. After a restore an operator's message set a timer for the resume. That ran, and the machine stayed held. So it does for a resume in a group.

Cause: nothing recorded why a timer was set. Letting any trip's timer end a hold was tried, and then the end of a pause freed a stopped machine ([latches-2](latches-2.md)). A group's turn was left out since it may count only after a further restore.

Fix: if somebody else's message has a held actor set a timer for its resume, or send itself one, the shard logs that turn's start. A resume that was decided in that very turn ends the hold. The change that ends a hold names it by its time, so a group's turn cannot end a later one.

The message must be no stop, and if it is a safety message, a declared resume. The expected failure had demanded that a *stop* with a pause end the hold. But then a sensor's routine pause would free a machine whose emergency stop was lost, so that test now sends a horn, as the find did. A timer that another timer sets ends no hold either.

Tests: `holds::a_resume_by_a_timer_that_an_operator_has_asked_for_ends_a_hold` and `a_resume_in_a_group_ends_a_hold` in `crates/tidegate/tests/turns` failed without the fix. Two more guard the pause and the second restore.

Runs: the outside script's resume is only listed under `resumes`. Since [latches-1](latches-1.md) that ends no hold, so it fails with its control too, with or without this fix.

Cost: a turn's timers and sends to itself are each looked up among the resumes.
