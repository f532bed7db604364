# winch-2: once an added machine has retired by itself, every `apply --full-stop` is refused

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

The command waited out its timeout for the machine's start. It came with the fix of [dock-2](dock-2.md).

Cause: `await_added_machines` looked only among the living actors.

Fix: it asks for the retired ones too.

Cost: none.

Test: `a_full_stop_waits_for_no_added_machine_that_has_retired_by_itself` in `crates/tidegate/tests/commands`, and `testing/bugs/run.py winch-2`.
