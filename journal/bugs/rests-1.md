# rests-1: an ordinary timer that fell due in a blackout undoes a stop that comes afterwards

Status: fixed

Found by a reading of the fix of [gate-1](gate-1.md) (a model), and shown in the simulator only. A timer of 8 s, whose message opens an interlock, was pending over a blackout of 20 s. A stop was delivered 3 s after the cluster was back, and closed the interlock. The timer then rang and opened it, and a drive passed. So a machine can move, unless its handler looks at the latch.

Cause: after a blackout a timer waits out its time again, and an ordinary one is ordered against stops by the end of that wait.

At first no fix was built. The shard cannot tell this timer from one that is truly due after the stop, which must open the interlock ([doors-2](doors-2.md)). A resume timer is ended in that doubt, with a report. An ordinary one would run, open nothing, and tell nobody.

It cannot happen to an interlock that only a safety message opens.

Test: `overdue::full_outages::an_ordinary_timer_that_fell_due_in_a_full_outage_does_not_undo_a_stop_that_came_since` in `crates/tidegate/tests/turns`.

Fix: [the rule of restarts](../restart-after-stop.md). The timer was set before the stop, which the log shows without any clock that a blackout hides.
