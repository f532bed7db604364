# rules-8: an alarm from another shard ran alone, against an `atomic` rule

Status: fixed

Found by an independent test (a model), with `testing/bugs/rules/alarm-skips-atomic.py`. It has the cause of [rules-2](rules-2.md), which gives the fix, its tests and its cost.
