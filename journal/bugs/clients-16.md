# clients-16: a forked child of a Python gateway could hang at its exit

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** 3 of 89 children hung, though they never used the package.

**Cause.** Dropping an attachment takes the client's lock, which the I/O thread may have held at the fork. Only Python's sender guarded against that; attachments, open questions and the connection did not.

**Fix.** The Rust client knows its process. In any other, no handle touches the lock as it is dropped. Python's own guard is gone.

**Test.** `test_a_forked_child_of_a_busy_gateway_exits` in `python/tests/test_lifetime.py`. The hang is a race, so without the fix that test fails only by chance.

**Cost.** One `getpid` for each dropped sender, question or attachment.
