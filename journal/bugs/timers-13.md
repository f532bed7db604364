# timers-13: a stop that waited while a `deadline` rule was added wedged its shard

Status: fixed

Found by an independent test (a model), with `testing/bugs/timers/added-deadline-rule-wedges-shard.py`. It has the cause of [rules-1](rules-1.md), which gives the fix, its tests and its cost.
