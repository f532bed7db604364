# slices-2: after a takeover, stops that a rule makes safety messages fail behind another client's backlog

Status: fixed

Found by an independent test of the fixes to backlogs (a model). One client had 150,000 bulk messages waiting. Another sent a different actor stops of 60 ms at priority `normal`, which a `deadline` rule raises to `safety`. When their leader was killed, 93, 97 and 108 of 300 failed. None did without the backlog, or when they were sent as safety messages. The outcomes were true.

Cause: `is_open_to` in `leader/route/arrivals.rs` went by the stream's priority, before any rule applies. Normal and bulk streams stay shut until every backlog is scheduled. They also shut for want of log, link or processor.

Now the leader notes, as a frame comes, which of its messages a rule may raise to safety or control. Their stream is open whenever one of that priority would be, and so is a stream that one of them waits for. A stream is taken in order, so a message ahead that could not have entered by itself is refused as `overloaded`. Those refusals are the cost.

The tests are `ruled_backlogs::a_stop_that_a_rule_makes_one_does_not_wait_for_an_inherited_backlog` and `ruled_backlogs::nor_does_a_message_that_a_rule_raises_to_control`. The script is `testing/bugs/slices/rule-made-stop-waits-for-backlog.py`.
