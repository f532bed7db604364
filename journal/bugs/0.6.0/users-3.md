# users-3: a Python gateway that ended in good order counted as crashed

Status: fixed

Found by an outside test of new users' clients (a model). A daemon thread or a forked worker still held its `Endpoint` at exit. The next gateway brought a default stop.

Cause: the exit handler only flushed an open connection, so no leave was sent.

Fix: it closes every connection, all at once. A daemon thread's wait then raises `Closed`, which is not printed.

Test: `test_a_gateway_that_still_holds_its_endpoint_leaves_at_exit` in `python/tests/test_leaving.py`.

Cost: a gateway that cannot reach its cluster takes up to a second longer to exit.
