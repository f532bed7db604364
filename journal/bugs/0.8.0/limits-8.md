# limits-8: on an idle cluster, a stop that a stall had delayed was refused as `overloaded`

Status: fixed

An outside test (a model) found it in 0.8.0. Three nodes stalled for 14 to 19.5 ms while a stop of 20 ms was sent to 120 machines. About half of 110 such stops had `overloaded` for some machines.

A recipient that would have fitted alone, but not behind the budgets of the stop's other recipients, was refused like any message that finds a full worker.

It is now tried as best-effort, since handlers seldom take their whole budgets. It is booked a second behind its deadline, so it runs after every accepted stop and keeps none from being accepted. Once more stops are booked than its whole deadline could hold, it is refused as `deadline_too_short`. So no stop is `overloaded` for want of time. One still is when stops themselves have filled the shard's memory or their sender's window.

Cost: a sender that floods a shard with stops is no longer throttled by its refusals.

Tests: `schedule::a_stop_that_comes_too_late_to_fit_behind_its_other_recipients_is_tried_and_never_overloaded`, and `testing/bugs/run.py limits-8`, in which 0 of 110 stops were `overloaded`.
