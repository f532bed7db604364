# admitted-14: a gathered group ran under a window that no file had any more

Status: fixed

Found by seed 10 of the swarm of rules, and then on real processes by an outside test of admitted limits (a model). Two turns of 300 ms were gathered under `within = "5s"`. All nodes restarted under `"50ms"`, and both turns ran and counted. An earlier commit had made the manual and the judge allow that.

Cause: the keeper fixed the window as it gathered, and no later leader asked its own rules.

Fix: each member's limit is the shorter of its group's window and the one in force. It is zero if the rules in force would not give that member its place. The manual's exception is gone, and the judge is as strict as it was before.

Test: `a_group_that_was_gathered_before_a_full_stop_is_held_to_the_new_file` in `crates/sim/tests/synchronizers/edited.rs`, and both swarms.

Runs: the outside script showed it in 4 of 4 runs on 0.6.0. With the fix it passed, once, and so did its control.

Cost: a group that is under way when its rule is removed, or its members are changed, is missed whole.
