# record-8: a pause of a node is reported as `handler_failed`

Status: fixed

Found by an independent test of a record of requests against the promises (a model). Lines of code below are those of 27bd9fb.

- Promised: every send has a true outcome.
- Kind: wrong answer (the reason; the miss itself is true). Known, and now shown.
- Takes: a 15 ms SIGSTOP, or any loss of the core for over 2 ms, inside a turn near its deadline.
- Seen: `Missed(HandlerFailed("it took 15.47ms and passed the deadline"))` for a handler that works 0.1 ms and returns `Ok`: 2, 32 and 36 of 6,000 sends in three runs of 200 pauses. Control: 0 of 6,000. With busy cores the random runs also had "it was still running at the deadline" for a message whose handler had never been entered, and for one whose handler had long returned.
- Cause: `crates/proto/src/leader/execute/results.rs:266-276` and `route/events.rs:152-159` blame the handler by elapsed time (`jobs::is_overrun`), not by its thread's processor time. The second counts from the job's dispatch, not from the handler's start.

Fix: blame needs proof (`crates/proto/src/job/overrun.rs`). The node measures how long a job's thread has had a core, and another thread looks every 2 ms whether it sleeps (`crates/node/src/meter.rs`). Processor time alone would have excused a handler that blocks, and the count of voluntary switches cannot tell a sleep from a `SIGSTOP`. Without proof the turn is `Expired`. That covers a thread that saturating traffic keeps from its core, and an alarm's failed try, whose reason was wrong in the same way.

Tests: `blame::a_pause_anywhere_in_a_job_is_not_the_handlers_failure` in `crates/sim/tests/contract`, the unit tests in `meter.rs`, and `testing/bugs/record/paused_node_blames_handler.py`, which blamed 0 of 6,000.

Cost: one system call for each batch. A handler that sleeps past its deadline for only a few milliseconds can be reported as `Expired`.
