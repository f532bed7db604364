# endings-5: some orderly endings of a Python gateway cost a resume

Status: open

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). The machine was stopped for nothing in 12 of 12 runs, and in 0 of 8 before 48b85181. An unrelated, handled error in a `multiprocessing.pool.ThreadPool` does it, against the manual. Within the manual's letter, so do a `to_thread` job that took a signal and then timed out, another client's reader that ends by `Closed`, and `close()` under `except StopIteration`.

Cause: the hook on `ApplyResult._set` fails every gateway, no failure can be undone, and the list of harmless exceptions is gone.

No fix was tried.

Test: `test_a_handled_error_in_an_unrelated_pool_of_threads_costs_no_resume` in `python/tests/test_retracting.py` is expected to fail.
