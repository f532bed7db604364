# endings-4: a Python gateway that catches its own exception can leave, and the machine drives on

Status: open

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). The successor drove in 18 of 18 runs of six programs, and in 0 of 12 before 48b85181:

- The program catches the exception of `serve(client)`, and runs on.
- A driver that reads through a generator raises. The program then aborts, execs, calls an `_exit(1)` that it imported before it connected, runs on, or cleans up until a successor has attached.

Three cases of the earlier outside probe also still drive, as they did before that commit. In each, the gateway catches its exception and attaches again with the same client.

Cause: an end that is in doubt now leaves at once, where it used to stay attached. When an `except` block ends or a generator is closed, the drop is not shown the exception, and in these programs nothing shows it in time afterwards.

No fix was tried. Counting every end in doubt as a crash is small, but would stop the machine after `break` out of a generator, after a cancelled reader, and after `except KeyboardInterrupt`. Staying attached while in doubt needs the deferred close that 48b85181 removed.

Until then, let the exception pass through the client's `with` outside any generator, or end the process with it.

Test: `test_a_caught_exception_costs_a_resume_while_the_program_runs_on` in `python/tests/test_retracting.py` is expected to fail.
