# turns-6: a safety timer that a stop had cancelled ran

Status: fixed

Found by an independent test (a model), with `testing/bugs/turns/earlier-turn-outlives-stops-cancel.py`. It has the cause of [rules-11](rules-11.md), which gives the fix, its tests and its cost.
