# joins-1: a resume that fails at a set's only joiner ends the set's stop

Status: fixed

Found by models during [the refused work](../../refused-work.md). A zone was stopped while its only member was still joining. The zone's resume failed in that member's handler. The next machine to join got no default stop, and so **could drive in a stopped zone**.

Cause: a sender with no roll writes to all who may join. The other shards tell the warden that the resume has found nobody, and that ends the stop of an empty set. The warden infers emptiness from its roll, on which a joiner is no sure member.

Fix, taken from commit 60e17934: the joiner's shard logs that the resume has reached it, and tells the warden. A resume that found nobody only *lifts* the stop, which stands again on that word. That also covers a member that calls `join` again, a resume that is an alarm, and a stopped joiner that a resume leaves behind. Counting everybody on the roll as a member was not built: a resume of an empty set would then fail if a join came just after it.

The port had a fault, which `edited_sets::another_trip_s_resume_from_before_an_edit_does_not_end_the_stop` showed. Resumes that found nobody now have a record of their own, and an edit of the trips read only the old one.

Test: `zones::a_resume_that_fails_at_the_only_joiner_leaves_the_zone_stopped` and the four after it, in `crates/sim/tests/synchronizers`. Without the fix it failed at the first of its 13 moments. The swarm of restarts now draws this story, and demands the joiner's stop. It passed 400 fresh seeds.

Cost: a needless stop if a set has only ever been resumed while empty, and a further resume fails at its only joiner.
