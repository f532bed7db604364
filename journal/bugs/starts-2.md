# starts-2: a set's resume is delivered to every member, and the set is then stopped again

Status: partly fixed

Found by an independent test of the fixes to edited sets (a model). The resume came about 1.2 s after a join, or after the start that added the set, within some tens of milliseconds. It showed in 2 of 4 tries with a join, and in 8 of 16 with an added set. The second way came with the fix of [tools-8](tools-8.md). It errs on the safe side.

Cause: the warden's answer has the stops as of its canvass, with no time. A member that is entering is already listed, so it can take the resume first, and then gets the default stop.

Fix: a joiner's question names the set's latest resume that it has taken, and the answer repeats that. If the answer has stops, and the joiner has taken another resume since or is about to, it asks again. So only the warden ever frees it, and no times are compared across shards. Likewise an added member that has taken a resume is not stopped on the keeper's first word, but is held until it has asked for itself.

At first it asked again without end, so resumes that came every 50 ms, and that one member rejected, kept it from joining. Now it takes the fourth answer as it is.

Not changed: a recall, or a member whose resume is still on its way at the second round, can stop a joiner that has taken the resume. By reading, either needs a fault, and a second resume ends it.

Test: `stopped_sets::a_resume_that_a_joiner_has_taken_is_not_undone_by_an_older_answer` and the test after it, in `crates/tidegate/tests/turns`. Script: `testing/bugs/starts/resume-is-undone-by-an-entering-member.py`, also with `--join`.

Cost: such a join takes up to three more canvasses. The question and the answer have changed on the wire.

What was not changed is open, and has no test.
