# clients-9: a forked Python worker lost its sends unseen

Status: fixed

**Found by** an independent test of the clients (a model).

**How it showed.** A worker of `socketserver.ForkingTCPServer` that imported the package itself lost 10 of 10 sends.

**Cause.** Only workers wrap `os._exit`. A worker was known by a fork hook, which is registered at import, or by `multiprocessing`.

**Fix.** The kernel's own flag for a process that has forked and not called `exec` is read from `/proc/self/stat`, in place of both guesses.

**Test.** The third case of `test_a_forked_worker_that_sends_and_ends_loses_nothing` in `python/tests/test_lifetime.py`.

**Cost.** `connect` needs `/proc`.
