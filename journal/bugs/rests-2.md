# rests-2: after two blackouts in a row, a timer undoes a later stop

Status: fixed

Found by a reading of the fixes of [gate-1](gate-1.md), [gate-2](gate-2.md) and [keepers-4](keepers-4.md) (a model), and shown in the simulator only. In both cases a drive passes after the stop:

- A resume timer of 8 s waits through a blackout of 20 s. A stop is delivered, and the power fails again before the timer rings. The resume then runs, and clears the latch too.
- An ordinary timer is due, and a stop comes during its long turn. The power fails twice before that turn counts. The timer then opens the interlock.

Cause: only the latest blackout is logged. So the first timer is ended only by stops since the second blackout, and the other's due time is converted by a gap between the clocks that the first blackout has widened. By reading, that holds for any closing, and for a timer that no leader looks at between the two.

At first no fix was tried, for lack of time.

Tests: `overdue::full_outages::a_resume_timer_does_not_undo_a_stop_that_came_between_two_full_outages` and `overdue::full_outages::a_timer_whose_turn_two_full_outages_cut_short_stays_older_than_a_later_stop`, in `crates/tidegate/tests/turns`.

Fix: [the rule of restarts](../restart-after-stop.md), in which blackouts play no part.
