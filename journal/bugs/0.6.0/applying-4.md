# applying-4: the manual's first example removed a rule that was in force

Status: fixed

Found by an outside test of changing a cluster (a model). `layout` printed a cluster file that named the directory's own, older rules file.

Cause: that of [applying-3](applying-3.md).

Fix: the same, and the example prints the rules too.

Test: `apply_undoes_nothing_that_came_from_another_directory_until_that_is_seen`, which fails on the old code.

Runs: The finder's script and its control each passed once on real processes.

Cost: as for applying-3.
