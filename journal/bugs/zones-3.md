# zones-3: a command that waited in a busy gateway was handed over after its rule had closed

Status: fixed

Found by an independent test (a model), with `testing/bugs/zones/queued-command-outlives-rule.py`. It has the cause of [brakes-9](brakes-9.md), which gives the fix, its tests and its cost.
