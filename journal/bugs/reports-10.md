# reports-10: Python's `connect` froze a gateway in the same process

Status: fixed

**Found by** an independent test of what the code assumes of Linux (a model).

**How it showed.** While one node's name timed out, the gateway's code heard of a stop after 9 s.

**Cause.** The future that reads the files and looks the names up was polled with the interpreter's lock held.

**Fix.** It runs on a thread of its own.

**Test.** `test_connecting_lets_other_threads_run` in `python/tests/test_lifetime.py`.

**Cost.** One short-lived thread for each `connect`.
