# known-31: workloads that pass on their one seed miss accepted work on others

Status: open

Found by an outside reading of the manual and the journal (a model). With no fault, `backlog-beside-holds` missed in 7 of 24 seeds, and the workload of [checks-2](../checks-2.md) in 3 of 24.

`journal/late-groups.md` in 60e17934 traces both. A group that lost its booking went behind its sender's later ones. A short member became due at once, with no test of its worker's plan. Its fixes have not been taken.

Test, expected to fail: `a_backlog_beside_holds_misses_nothing_on_any_seed` in `testing/drill/tests/workloads.rs`. It searches up to 64 seeds.
