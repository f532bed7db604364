# timers-9: a turn that began before a stop replaced the stop's safety timer

Status: fixed

Found by an independent test (a model), with `testing/bugs/timers/earlier-turn-overwrites-stops-timer.py`. It has the cause of [rules-11](rules-11.md), which gives the fix, its tests and its cost.
