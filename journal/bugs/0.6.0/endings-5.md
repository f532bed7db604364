# endings-5: some orderly endings of a Python gateway cost a resume

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). The machine was stopped for nothing in 12 of 12 runs, and in 0 of 8 before 48b85181. An unrelated, handled error in a `multiprocessing.pool.ThreadPool` does it, against the manual. Within the manual's letter, so do a `to_thread` job that took a signal and then timed out, another client's reader that ends by `Closed`, and `close()` under `except StopIteration`.

Cause: the hook on `ApplyResult._set` fails every gateway, no failure can be undone, and the list of harmless exceptions is gone.

Fix: [only `leave()` ends a gateway in good order](../../gateway-endings.md), and the hooks are gone. 0.7.0 had mended the `ThreadPool` alone, and kept the other three by design.

Test: `test_a_leave_is_final` in `python/tests/test_leaving.py` has the three orderly endings, and `test_every_end_but_a_leave_costs_a_resume` the hidden error.

Cost: a gateway that only closes or exits must now call `leave()`.
