# losses-2: a replaced machine's old process made the shard run twice

Status: fixed

Found by an independent test (a model), with `testing/bugs/losses/old-run-at-same-address.py`. It has the cause of [recovery-1](recovery-1.md), which gives the fix, its tests and its cost.
