# endings-5: some orderly endings of a Python gateway cost a resume

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). The machine was stopped for nothing in 12 of 12 runs, and in 0 of 8 before 48b85181. An unrelated, handled error in a `multiprocessing.pool.ThreadPool` does it, against the manual. Within the manual's letter, so do a `to_thread` job that took a signal and then timed out, another client's reader that ends by `Closed`, and `close()` under `except StopIteration`.

Cause: the hook on `ApplyResult._set` fails every gateway, no failure can be undone, and the list of harmless exceptions is gone.

Fix: a `ThreadPool`'s error counts only for gateways that its threads have served. The other three cost a resume by design, as the manual says: each is an exception that a failing driver could have raised, and [an end in doubt is a crash](../../gateway-endings.md). Excusing such exceptions caused [halts-1](halts-1.md) and [halts-5](halts-5.md).

Test: the `ThreadPool` ending of `test_only_a_crash_costs_a_resume` in `python/tests/test_leaving.py`.

Cost: none.
