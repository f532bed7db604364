# halts-1: a Python gateway's reader wiped out its crash, and the machine drove

Status: fixed

Found by an outside test of the fixes to stops and gateways (a model), in 20 of 20 gateways. The driver raised through `with`, while a thread or task polled `next`.

Cause: each use of an endpoint undid its failure, and `close` waited for its sends after it had recorded one. The undoing was there for a pool's job that only passes on a timeout.

Fix: [a failure is final](../../gateway-endings.md), and no layer has a call to undo it. A job counts as a user only once it has attached or been handed a signal.

Test: the shapes `polling_reader` and `later_job` of `test_only_a_crash_costs_a_resume` in `python/tests/test_leaving.py`. Both fail without the fix.

Runs: the outside script and its control pass.

Cost: if a task that served an endpoint dies and another goes on, the gateway's end still costs a resume.
