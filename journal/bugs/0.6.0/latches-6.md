# latches-6: a resume by a timer ends no hold

Status: open

Found by an outside test of the fixes to holds (a model), in 2 of 2 runs. After a restore an operator's message set a timer for the resume. That ran, and the machine stayed held. So it does for a resume in a group.

Cause: nothing records why a timer was set. Letting a trip's timer end a hold was tried, and then the end of a pause freed a stopped machine ([latches-2](latches-2.md)). Send the resume itself, or run `tidegate release machines`.

Test, expected to fail: `holds::a_resume_by_a_timer_that_an_operator_has_asked_for_ends_a_hold` in `crates/tidegate/tests/turns`.
