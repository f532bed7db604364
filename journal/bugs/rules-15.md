# rules-15: an alarm in an `atomic` rule did not wait for its partner

Status: fixed

Found by an independent test (a model), with `testing/bugs/rules/gathered-alarm-does-not-wait.py`. It has the cause of [rules-2](rules-2.md), which gives the fix, its tests and its cost.
