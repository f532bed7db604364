# timers-3: a timer that a large batch set again ran twice, or early

Status: fixed

Found by an independent test (a model), with `testing/bugs/timers/timer-set-again-in-large-batch.py`. It has the cause of [record-7](record-7.md), which gives the fix, its tests and its cost.
