# core-1: one message whose handler faulted in a burst ended two nodes

Status: fixed

Found by an outside test, in 10 of 12 clusters. One of 400 messages of 900 bytes made its handler fault. The leader ended without logging the failure, and the next leader ran the message and ended too.

Cause: a run's messages are in no log. To blame one, the leader admitted its stream up to the culprit within one step. Admission stopped at the priority's share of the uncommitted log, so nobody was blamed.

Fix: the leader logs the blame under the message's number, with nothing else. Whichever leader comes to that number keeps it out of runs and plain batches, and fails it where its turn would start. The mark goes a minute after the message's deadline, or when its sender has numbered its messages anew. A run that was written off as slow keeps its plan, so a late crash is blamed too.

The other way was to let that one admission pass every share. But a slice, a staged message, a loan and a message of another stream can each hold it up too, and each would have needed an exception.

Cost: a table in the state, which is nearly always empty, and one test of its length for each message. A message that is refused before its turn would start has that outcome, and not `handler_failed`.

Test: `runs::a_turn_that_crashes_in_a_run_is_not_tried_again_by_this_leader_or_the_next` in `crates/sim/tests/contract`. For it, a simulated handler can now crash.
