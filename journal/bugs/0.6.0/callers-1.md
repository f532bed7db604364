# callers-1: a gateway that died of an exception or a panic still left in good order

Status: fixed

Found by an outside test of clients and connectors (a model). The successor got no default stop, and the machine drove on, for five shapes of Python program. [routes-1](routes-1.md) had covered only an `Endpoint` that lived until the exit.

Cause: every drop and every disconnect was a leave. Unwinding drops things too, and runs `with` and `finally`.

Fix: an attachment records that its program has failed. Whatever ends it then tells the shard that a stop is owed, until the shard answers, and also ahead of the same client's next attach. C never left without `tidegate_close` or `tidegate_detach`; its example called that after a failure too, and no longer does. [How a gateway ends](../../gateway-endings.md) has since replaced the rules for Python and Rust that follow.

The options for Python:

- Only `close()` leaves. That is simplest, but the manual of 0.6.0 says that dropping does, and [users-3](users-3.md) would be back.
- Look at the exception in flight, and no more. That misses every function that holds the endpoint in a variable: its traceback keeps that until the handler has ended, when no exception is left to see.
- Count every drop at the end of a handler as a crash. Then `except KeyboardInterrupt: pass` costs a resume. So such an endpoint stays attached until `close()` or the exit status decides.
- Wrap `sys.exit` to learn the status. It misses `raise SystemExit` and `from sys import exit`.

The first try failed 4 of 50 tests: the interpreter dropped the endpoints that were kept for the status as it cleared its modules.

Only glibc tells a process its exit status (`on_exit`). With another C library, a gateway that handled its error and exited with 1 still left. Now neither a drop nor an exit with an unknown status leaves, so a program there must close its client. No such build has been tried. `test_a_failed_exit_costs_a_resume_where_the_c_library_tells_no_status` ends the process past the C library's handlers.

Tests: `test_only_a_crash_costs_a_resume` (15 shapes, each ending well and badly) and `test_watch_counts_as_crashed_if_its_reader_has_gone` in `python/tests/test_leaving.py`; `a_gateway_that_panics_costs_a_resume_even_if_its_own_client_attaches_again` in `crates/tidegate/tests/api/client.rs`.

Runs: five of the Python cases were run on the old package, and all failed. The outside script passes under Python 3.10, 3.11 and 3.13. So do its control and the scripts of routes-1, users-2, users-3 and users-5, under 3.11.

Cost: an exception that passes through `with`, a `close()` inside an `except` block, and `watch | head` now cost a resume.
