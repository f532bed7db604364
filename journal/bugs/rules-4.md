# rules-4: after a power cut during a group's hold, its actors are held until the group's deadline

Status: open

Found by an independent test of the rules (a model). Lines of code below are those of 27bd9fb.

- Promised: "faults may cost time", but a healthy shard works.
- Kind: hang, for up to 24 h.
- Takes: all hosts of the members' and the decider's shards reboot while an atomic group with a far deadline is undecided.
- Seen: with a 1 h deadline, 2 of 6 power cuts left both members refusing every ordinary message (`deadline_too_short`) for the 30 s watched, while `status` said healthy. With a 15 s deadline, 4 of 8 were held, and came free after 15 s. Control (killed, no reboot): 0 of 8.
- Cause: once the time is lost, every vote is `is_vague` (`leader/group/coordinator/mod.rs:157`) and is dropped (`voting.rs:34`), `GiveWay` too, until the lower clock has passed the deadline. A provisional turn ends only by a verdict.

Test, expected to fail: `testing/bugs/rules/power-cut-in-group-holds-actors.py`.

Since the fix of record-9, a group that is undecided in a power cut ends soon afterwards, which may have mended this. The script has passed once since, but it shows the bug in under half of its runs.
