# joins-1: a resume that fails at a set's only joiner ends the set's stop

Status: open

Found by models during [the refused work](../../refused-work.md). A zone was stopped while its only member was still joining. The zone's resume failed in that member's handler. The next machine to join got no default stop, and so **could drive in a stopped zone**.

Cause: a sender with no roll writes to all who may join. The other shards tell the warden that the resume has found nobody, and that ends the stop of an empty set. The warden infers emptiness from its roll, on which a joiner is no sure member.

Commit 60e17934 has a fix, which has not been taken: the joiner's shard logs that the resume has reached it, and on that word the stop stands again.

Test, expected to fail: `zones::a_resume_that_fails_at_the_only_joiner_leaves_the_zone_stopped` in `crates/sim/tests/synchronizers`. It failed at the first of its 13 moments.
