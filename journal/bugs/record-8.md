# record-8: a pause of a node is reported as `handler_failed`

Status: open

Found by an independent test of a record of requests against the promises (a model). Lines of code below are those of 27bd9fb.

- Promised: every send has a true outcome.
- Kind: wrong answer (the reason; the miss itself is true). Known, and now shown.
- Takes: a 15 ms SIGSTOP, or any loss of the core for over 2 ms, inside a turn near its deadline.
- Seen: `Missed(HandlerFailed("it took 15.47ms and passed the deadline"))` for a handler that works 0.1 ms and returns `Ok`: 2, 32 and 36 of 6,000 sends in three runs of 200 pauses. Control: 0 of 6,000. With busy cores the random runs also had "it was still running at the deadline" for a message whose handler had never been entered, and for one whose handler had long returned.
- Cause: `crates/proto/src/leader/execute/results.rs:266-276` and `route/events.rs:152-159` blame the handler by elapsed time (`jobs::is_overrun`), not by its thread's processor time. The second counts from the job's dispatch, not from the handler's start.

No fix has been tried yet: worse bugs came first.

Test, expected to fail: `testing/bugs/record/paused_node_blames_handler.py`.
