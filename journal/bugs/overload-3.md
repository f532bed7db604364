# overload-3: floods beside groups deposed live leaders

Status: partly fixed

The audit showed it, and an independent test of overload (a model) found the cause, with `testing/bugs/overload/flood-beside-groups.py`.

For an actor with groups, each arrival worked out the plan's load for 64 earlier messages and dropped the results. It cost ten times a plain arrival, and counted as one. It now sums only their costs.

Counting such an arrival as five was tried and taken out. It changed when a burst was admitted, and one message then expired in seed 277 of `backlogs::a_group_gives_way_in_time_for_a_whole_backlog`. Why it did is not known.

No test in the simulator shows this, since its steps take no time: only the script does. The node's cycle can still run several steps without flushing its heartbeats.
