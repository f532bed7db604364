# limits-2: after an outage, a held send ended a node, jammed a stream, or kept a client's stop from leaving

Status: fixed

Found by an independent test of what is remembered within bounds (a model), first under plain load with one node at a time killed or paused. It took one message that waited for its release, and 170 behind it that were final but unanswered. Script: `testing/bugs/limits/send-set-aside-ends-node.py`.

Cause: a stream sets such a message aside, and drops the final ones behind it. One cursor still pointed at the first of those, and stayed below the stream's start for good. The next look for a predecessor panicked, and the window never reopened.

Fix: the cursors move on as soon as the message is set aside.

Test: `owed::a_held_send_ahead_of_many_that_were_never_answered_does_not_end_its_stream` in `crates/tidegate/tests/turns`.

Cost: none.
