# rests-10: a stop after a short blackout ends a resume timer that was not yet due

Status: closed, as the rule

Found by an independent reading of the changed tests and manual (a model). It is the cost of [gate-1](gate-1.md). No clock outlasts a blackout, so nobody can say whether the timer fell due in it, before the stop. To run it might undo a later stop, so it is `Missed(Superseded)`, and the machine stays stopped.

It has no test of its own. The test of gate-1 shows the same outcome after a long blackout.

That outcome is now [the rule of restarts](../restart-after-stop.md), with or without a blackout. Test: `decided::a_timer_opens_only_if_it_was_set_after_the_stop`.
