# latches-4: a new member of a stopped set drives if its endpoint comes with a later edit

Status: fixed

Found by an outside test of the fixes to holds (a model), in 2 of 2 runs. It is a case of [steps-2](steps-2.md).

Cause: a shard with no endpoint logged its new members as lacking no stop.

Fix: they stay new until the shard has an endpoint, and it asks then.

Test: `testing/bugs/turns/added-machine-is-stopped.py --two-edits`, in CI.

Cost: none.
