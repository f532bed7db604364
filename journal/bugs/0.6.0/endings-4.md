# endings-4: a Python gateway that catches its own exception could leave, and the machine drove on

Status: fixed

Found by an outside test of [gateways' endings](../../gateway-endings.md) (a model). The successor drove in 18 of 18 runs of six programs, and in 0 of 12 before 48b85181:

- The program catches the exception of `serve(client)`, and runs on.
- A driver that reads through a generator raises. The program then aborts, execs, calls an `_exit(1)` that it imported before it connected, runs on, or cleans up until a successor has attached.

Three cases of the earlier outside probe also drove, as they had before that commit. In each, the gateway catches its exception and attaches again with the same client.

Cause: a drop left unless a failure showed, and an exception that is caught shows nowhere. A Rust gateway that returned an error to a retry loop left in the same way.

Fix: [a gateway leaves only when its program says so](../../gateway-endings.md). A dropped one stays attached, and attaching again without having left is a crash, in Rust, Python and C. The reading of bytecode and the mark for an end in doubt are gone.

Tests: `test_a_caught_exception_costs_a_resume_while_the_program_runs_on` and `test_attaching_again_after_a_caught_exception_costs_a_resume` in `python/tests/test_leaving.py`; `a_drop_alone_is_no_leave` in `crates/tidegate/tests/commands/crashing.rs`.

Cost: a program that gives an endpoint up and runs on must call the new `leave()`, or close its client. The decision lists the rest.
