# routes-1: a Python gateway that died of an exception left in good order

Status: fixed

Found by an outside test of the fixes for clients and links (a model). So its machine needed no resume. The fix for [users-3](users-3.md) had caused that for daemon threads and workers. A plain script did it in 0.6.0 too.

Cause: the exit handler did not look at why the process was ending, and the interpreter drops an `Endpoint` as it ends, which leaves.

Fix: after an uncaught exception, or a worker's status other than 0, sends are flushed and no endpoint is left. [callers-1](callers-1.md) has since replaced that, and covers `with` and Rust too.

Test: `test_a_gateway_that_dies_of_an_exception_does_not_leave` in `python/tests/test_leaving.py`.

Cost: none.
