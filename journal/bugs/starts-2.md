# starts-2: a set's resume is delivered to every member, and the set is then stopped again

Status: fixed

Found by an independent test of the fixes to edited sets (a model). The resume came about 1.2 s after a join, or after the start that added the set, within some tens of milliseconds. It showed in 2 of 4 tries with a join, and in 8 of 16 with an added set. The second way came with the fix of [tools-8](tools-8.md). It errs on the safe side.

Cause: the warden's answer has the stops as of its canvass, with no time. A member that is entering is already listed, so it can take the resume first, and then gets the default stop.

Fix: a joiner's question names the set's latest resume that it has taken, and the answer repeats that. If the answer has stops, and the joiner has taken another resume since or is about to, it asks again. So only the warden ever frees it, and no times are compared across shards. Likewise an added member that has taken a resume is not stopped on the keeper's first word, but is held until it has asked for itself.

At first it asked again without end, so resumes that came every 50 ms, and that one member rejected, kept it from joining. Now it takes the fourth answer as it is.

Two more ways needed a fault. A recall for a late stop could arrive after the resume. It now says when the stop came, and a joiner that has taken a resume which was surely sent later ignores it. And the resume could still be on its way to another member, which rightly keeps the set stopped. The joiner now goes on asking until that resume's deadline, for at most 10 s.

Test: `stopped_sets::a_resume_that_a_joiner_has_taken_is_not_undone_by_an_older_answer` and the three after it, in `crates/tidegate/tests/turns`. Script: `testing/bugs/starts/resume-is-undone-by-an-entering-member.py`, also with `--join`.

Cost: such a join takes up to three more canvasses. If the set stays stopped, it also waits out the deadlines of up to three resumes. The question, the answer and the recall have changed on the wire.
