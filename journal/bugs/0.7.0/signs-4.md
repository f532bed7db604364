# signs-4: stops that did not brake had no mark in a drill's report

Status: fixed

Found by a test of 0.7.0's report in a browser (a model). The verdict counted them, but the chart and the line "Not on time" showed only what their senders had heard.

Cause: the checker kept no times for them.

Fix: it gives `not_braked_at_s`. The chart has a red dot for each, and the line counts them.

Test: `a_stop_that_was_confirmed_but_did_not_brake_is_marked_as_not_on_time`.

Cost: none.
