# safe-1: hosts that had tried a backup restored a newer one under the trial's layout

Status: fixed

Found by an outside test (a model) of the fix of [vault-1](vault-1.md), in 3 of 3 runs. A rule that had been applied was gone, and a message that it forbids was delivered. 0.8.0 passes the script.

Cause: that fix gave a trial's layout a number above any of its original's.

Fix: it was undone, and a version now [names its restore](../../refounding.md#numbers). So a trial loses even if it has made more versions than its original.

Test: `testing/bugs/run.py safe-1`.
