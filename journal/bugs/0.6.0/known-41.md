# known-41: one audit saw only 13 of a group's 27 members run

Status: fixed, in the audit

Found by an outside reading of the manual and the journal (a model). [The audit](../../../docs/internals/audit.md) puts it down to its own load, which sent the group while the final states were being read. The record ends there, so it does not show that the other 14 counted.

The audit read the 27 actors one after another. Those that it read before the group's turns lack them, and the rest have them, so 13 of 27 needs no fault in the runtime. Since 18acfdd5 its last sender ends before those reads. This is from reading: it was never reproduced, and no later audit, swarm or model check has shown a torn group outside the assumed faults.
