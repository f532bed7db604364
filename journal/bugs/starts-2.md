# starts-2: a set's resume is delivered to every member, and the set is then stopped again

Status: open

Found by an independent test of the fixes to edited sets (a model). The resume came about 1.2 s after a join, or after the start that added the set, within some tens of milliseconds. It showed in 2 of 4 tries with a join, and in 8 of 16 with an added set. The second way came with the fix of [tools-8](tools-8.md). It errs on the safe side. By reading, a second resume ends it.

Cause, as read from the code: the warden's answer has the stops as of its canvass, with no time. A member that is entering is already listed, so it can take the resume first, and then gets the default stop.

No fix has been tried: it was found too late to change the protocol and test that. The answer could carry each stop's time, to be compared with the member's own resume.

Test, expected to fail: `testing/bugs/starts/resume-is-undone-by-an-entering-member.py`, also with `--join`.
