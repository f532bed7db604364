# known-41: one audit saw only 13 of a group's 27 members run

Status: open

Found by an outside reading of the manual and the journal (a model). [The audit](../../../docs/audit.md) puts it down to its own load, which sent the group while the final states were being read. The record ends there, so it does not show that the other 14 counted.

It was never reproduced, and has no test. It stays listed because a torn group would be a wrong answer.
