# clients-12: the manual's Python gateway never hoisted

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** Run as written, it printed "braking" and ended.

**Cause.** Its loop ended at the first signal that is no command, and every attachment begins with one.

**Fix.** The loop goes on.

**Test.** `test_the_manuals_gateway_hoists_as_written` in `python/tests/test_endpoint.py` runs the example from the manual.

**Cost.** None.
