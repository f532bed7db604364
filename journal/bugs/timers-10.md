# timers-10: a slow `Drop` stopped each leader's whole node in turn

Status: fixed

Found by an independent test (a model), with `testing/bugs/timers/slow-drop-stalls-nodes.py`. It has the cause of [timers-2](timers-2.md), which gives the fix, its tests and its cost.
