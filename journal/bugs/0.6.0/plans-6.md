# plans-6: the manual no longer asked to mark a rollback after a kill

Status: fixed

Found by an outside test of the fixes for disks (a model). An ordinary closing was lost unnoticed, and its machine drove, in 3 of 3 runs.

Cause: the fix of [tokens-1](tokens-1.md) notes only safety entries, but the manual's warning was dropped for all.

Fix: the manual asks for the mark again. The loss itself is open, under tokens-1, which has its test.

Cost: none.
