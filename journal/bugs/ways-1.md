# ways-1: a stop waited behind its actor's bulk to other actors, and never ran

Status: fixed

Found by an independent test of the fixes to streams and backlogs (a model), with no fault. The lists with which [backlogs-5](backlogs-5.md) was to be fixed caused it. After a broadcast to 20,000, 5 of 5 stops from that planner's next turn failed. Script: `testing/bugs/ways/stop-waits-behind-a-list.py`.

Cause: every send of an actor that had a list went behind it, whatever its priority and target.

The lists were taken out. No release has written one. But 3 of 5 stops still failed, and in one run all 5.

Second cause: the turn was logged with a copy of the message for each recipient, 20 MB in all. A profile showed both followers joining and decoding that in one step of about 60 ms, just as the stop's entry needed one of them. Encoding it took the leader 34 ms.

Fix: in a turn that is logged in pieces, 256 or more neighbouring sends that differ only in recipient and ticket are logged once, with a list of those (`state/alike.rs`). So are such refusals. The leader applies the same changes as before, and a follower's copies share one payload. In three runs of the script 15 of 15 stops were delivered, and reported within 7.3 ms.

Tests: `step_work::followers_get_no_copy_of_a_wide_send_for_each_recipient`, and the script.

Cost: the log has one more kind of change, which 0.5.0 cannot read. The step that applies a turn still grows with its sends, which is [backlogs-5](backlogs-5.md).
