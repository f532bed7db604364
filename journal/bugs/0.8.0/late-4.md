# late-4: a leaver can lose a late stop that lies between two like ones

Status: open

It is what the fix of [berth-2](berth-2.md) leaves. It was found by reading, and has no test.

A button is cut off throughout. It stops a dynamic set, and someone else resumes that. It stops the set again, a member leaves, and it stops the set a third time. A sender and a witness keep only the first and the third. The resume has ended the first, and the third is not for the leaver, which can then move.

**No fix has been tried.** The latest stop could carry the dates of those that it has replaced.
