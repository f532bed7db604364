# overload-3: floods beside groups deposed live leaders

Status: fixed

The audit showed it, and an independent test of overload (a model) found the cause, with `testing/bugs/overload/flood-beside-groups.py`.

For an actor with groups, each arrival worked out the plan's load for 64 earlier messages and dropped the results. It cost ten times a plain arrival, and counted as one. It now sums only their costs, and once more than a slice of messages waits, it counts as ten.

The cheaper walk alone left 8 takeovers in the script. Charging every such arrival, however few waited, was tried first: it changed when a small burst was admitted, and one message then expired in seed 277 of `backlogs::a_group_gives_way_in_time_for_a_whole_backlog`. Why it did is not known, so a race may remain there.

The test is `slices::a_flood_beside_a_group_is_admitted_in_smaller_slices`. Such a flood takes more steps to admit. The node's cycle can still run several steps without flushing its heartbeats.
