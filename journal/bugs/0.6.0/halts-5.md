# halts-5: six more sorts of Python gateway died and left in good order

Status: fixed

Found by an outside test of the fix for [latches-3](latches-3.md) (a model). Each successor was handed a move.

Cause: the package decided at the drop or the close, where the exception often cannot be seen: in another task or thread, or in a generator. It also took `StopIteration` and any client's `Closed` for no failure, and the task of `wait_for` for the endpoint's user.

Fix: [a failure takes the leave back](../../gateway-endings.md), whenever it shows. Only the `Closed` of the gateway's own client is excused. `next` and `close` note their caller when they are called.

Test: `test_only_a_crash_costs_a_resume` in `python/tests/test_leaving.py` has eleven more shapes and five more endings. Twelve of the new cases fail without the fix.

Runs: the outside script and its control pass, as do those of routes-1, callers-1, latches-3, latches-5, users-2, users-3 and users-5. Of the outside probe's 24 programs, 21 end as it expects. The other three catch their exception and attach again with the same client, which is no crash.

Cost: see the decision.
