# Timers that are looked at late

## What held them

A timer that a rule held as its slack ended must not run. But it may be looked at much later, after an outage or a long turn. Turns that open a rule are noted.
Time opens a window, or a permit with `at_least`, with no turn, so the past was inferred from the present cell. That was wrong both ways:
[admitted-4](bugs/0.6.0/admitted-4.md) ran a stale timer, and its fix [ended sound ones](bugs/0.6.0/dates-6.md).

| Option | Result |
|---|---|
| Date each opening by time, as a turn's is dated | A window with an offset closes at each renewal, so any renewal would end the timer. Not built. |
| Log for how long the rule has been open | The same for windows, and one more cell for each renewal. Not built. |
| **Remember the replaced cells, in the leader's memory** | Chosen, and [later logged](bugs/0.6.0/dates-6.md). It is exact for the last 4,096 changes, and beyond them it errs on the safe side with no further case. |

An opening by a turn was only in the leader's memory too, for a rule on one actor ([history-6](bugs/0.6.0/history-6.md)). To log them all would keep a cell for ten
minutes for each container that a crane locks. So one is logged only while its actor has a timer that a rule may hold, and whose slack may have ended.
A new leader had also taken any later permit from a safety turn for an opening, and so ended timers that nothing had held. It now does that only for the time before the upgrade.

## Their order

The schedule runs the earliest deadline first, but takes no deadline from the past. So overdue timers ran in the order in which they got there.

| Option | Result |
|---|---|
| Give them their true deadlines | Any number of overdue timers would then go before every accepted message. Not built. |
| An index of each actor's timers, for dispatch to ask | Added later, for [dear timers](bugs/0.6.0/plans-8.md). Plain timers stay out of it. |
| **Sort those that have rung, and recall an actor's overdue ones if an earlier one comes** | Chosen. A timer that is on time pays nothing. |

The first version recalled only the later ones. With 1,500 timers the order still broke, and it held once all were recalled.
A step sorts 2,048 timers, and looks through as many on the schedule, so that no stop waits for more. Beyond that, one that was on the schedule already can run early.
