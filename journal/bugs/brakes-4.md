# brakes-4: a zone resume that nobody took still ended the zone's stop

Status: fixed

Found by an independent test of the gateways (a model). After a resume that was malformed, rejected, forbidden or lost in a cut, the members stayed latched and a joiner drove in. Script: `testing/bugs/brakes/refused-resume-clears-set.py`.

Cause: the set's warden was told of a resume when it was sent or when it arrived, before any turn, and for any key that could reach one recipient.

Fix: the news of a resume is logged with its turn, and only for a key that covers the set. One that finds nobody counts only if the warden's roll had nobody to take it. Each member is also held from the stop until a resume of its own counts, and a joiner's canvass asks for those, so a resume that only some members took leaves the set stopped. A time of sending in the future, which would have hidden later stops, is cut to the present; that was found by reading the code.

Test: `stopped_sets::a_resume_that_any_member_has_not_taken_leaves_the_set_stopped`, and the six that follow it, in `crates/tidegate/tests/turns`.

The swarm in `crates/sim/tests/synchronizers/swarm_of_sets.rs` draws refused, rejected and crossing resumes, and finds the bug within its first 40 seeds when the fix is taken out.

Cost: one more small change in the log for each recipient of a changing set's stop, and two for a resume. A key that names only the present members no longer resumes the set for joiners.
