# slices-2: after a takeover, stops that a rule makes safety messages fail behind another client's backlog

Status: open

Found by an independent test of the fixes to backlogs (a model). One client had 150,000 bulk messages waiting. Another sent a different actor stops of 60 ms at priority `normal`, which a `deadline` rule raises to `safety`. When their leader was killed, 93, 97 and 108 of 300 failed. None did without the backlog, or when they were sent as safety messages. The outcomes were true.

Cause, read and not confirmed: `is_open_to` in `leader/route/arrivals.rs` goes by the stream's priority, before any rule applies. Normal and bulk streams stay shut until every backlog is scheduled.

No fix has been tried yet.

Test, expected to fail: `testing/bugs/slices/rule-made-stop-waits-for-backlog.py`.
