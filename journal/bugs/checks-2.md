# checks-2: on two cores, accepted groups miss with no fault and no stall long enough

Status: fixed

Found by the drills' checker, once a stall had to take an eighth of a window to excuse a miss (checks-1), in one of 40 fresh random workloads on two simulated cores.

Seed 22000900215 has three nodes, which use 0.96 of the two cores. Control groups of three, with 4 ms turns and a window of 257 ms, compete with sequences for the same three actors. 32 of 96 were accepted and then missed, as `votes_missing` or `expired`. For 5 of them, no node on their way had lost an eighth of that time. The same workload with no limit on cores, seed 2000900215, passes.

A group that lost its booking went behind its sender's later ones, and each of those then lost its own. It now [keeps its rank](../late-groups.md). Where that fix was first made, the scenario failed on 3 of 24 seeds before, and on none after.

The test is `on_two_cores_accepted_groups_miss_only_for_the_time_that_was_lost`, in `testing/drill/tests/excuses.rs`.
