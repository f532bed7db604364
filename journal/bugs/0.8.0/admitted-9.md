# admitted-9: a yard's stop was called braked, and a joiner drove in while the button still ran

Status: fixed

An outside test showed it in 4 of 4 runs. The button reached one follower, which died with the tripped gateway within 15 ms. [history-5](../0.6.0/history-5.md) had called that a limit, but its proof needs the sender to be gone too.

**Cause.** Only nodes were witnesses. A client dropped its stop at the deadline.

**Fix.** The sender [repeats it](../../carried-stops.md) until the leader has logged it.

**Cost.** A client cannot tell a stop from a resume, so it repeats every failed safety message until a node answers. Nodes read only trips' stops from those frames.

**Test.** `a_button_outlasts_the_only_witness_of_its_stop` and `a_later_resume_has_ended_such_a_stop_and_a_late_resume_never_runs`, in `turns/carried_stops.rs`.
