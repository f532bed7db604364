# rules-4: after a power cut during a group's hold, its actors are held until the group's deadline

Status: fixed

Found by an independent test of the rules (a model). Lines of code below are those of 27bd9fb.

- Promised: "faults may cost time", but a healthy shard works.
- Kind: hang, for up to 24 h.
- Takes: all hosts of the members' and the decider's shards reboot while an atomic group with a far deadline is undecided.
- Seen: with a 1 h deadline, 2 of 6 power cuts left both members refusing every ordinary message (`deadline_too_short`) for the 30 s watched, while `status` said healthy. With a 15 s deadline, 4 of 8 were held, and came free after 15 s. Control (killed, no reboot): 0 of 8.
- Cause: once the time is lost, every vote is `is_vague` (`leader/group/coordinator/mod.rs:157`) and is dropped (`voting.rs:34`), `GiveWay` too, until the lower clock has passed the deadline. A provisional turn ends only by a verdict.

The fix of [record-9](record-9.md) mended it: a decider takes a vote as it is if the voter has lost the time. The script, `testing/bugs/rules/power-cut-in-group-holds-actors.py`, showed the bug in under half of its runs, so one pass proved little. It has since passed three runs in a row, with 24 power cuts.

Test: `restarts::a_group_does_not_hold_its_actors_past_a_full_outage_at_any_point_of_its_hold` cuts the power at 24 points of a hold, with the second member in the same zone and in another. It fails with that fix undone.

Cost: none.
