# sockets-5: after a handler's `process::exit`, the process hangs for 3 s and ends with the handler's status

Status: fixed

Found while trying the ways of [sockets-3](sockets-3.md). The node had handed over after 0.1 s, but its process stayed until 3.0 s, serving nothing, so its restart was that much later. It then ended with the handler's status, which may be 0 and so look like good order to a supervisor.

Cause: Rust lets only one thread exit. The handler's halted thread had taken that right, so `main` waited for it, and it waited out all its naps.

Fix: that thread ends the process with status 1, within a second of the last node's end. The same run then ended after 1.1 s.

Test: `testing/bugs/recovery/handlers-give-up.py rust` prints the time and the status. `crashes::nodes_whose_handlers_all_exit_stop_one_at_a_time` in `crates/node/tests/cluster` has a handler exit with 0, and demands a failing status.
