# rests-10: a stop after a short blackout ends a resume timer that was not yet due

Status: fixed

Found by an independent reading of the changed tests and manual (a model). The outcome depended on whether there had been a blackout, since a timer was ordered by when it fell due.

Under [the rule of restarts](../restart-after-stop.md) it no longer does. A stop from elsewhere supersedes a timer that was set before it, which is right: nobody who knew of that stop has asked for the resume. A stop that the same turn had planned did so too, which was wrong, and is fixed as [rests-8](rests-8.md).

Tests: `decided::a_timer_opens_only_if_it_was_set_after_the_stop` and `decided::plans` in `crates/tidegate/tests/turns`, each with and without blackouts.

Cost: none of its own.
