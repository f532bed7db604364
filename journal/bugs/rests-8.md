# rests-8: a pause that one turn plans never ends

Status: fixed

Found by a test of [gate-1](gate-1.md), after a blackout and two elections. [The rule of restarts](../restart-after-stop.md) then made it so with no fault, and an outside test of admitted bugs (a model) showed that as admitted-18. One turn sets a stop timer for 1 s and a resume timer for 2 s. The resume is `Missed(Superseded)`, and the machine stays stopped.

Cause: the resume's setting was compared with the stop's turn, though the turn that set it knew of that stop.

Fix: the timers of one turn are a *plan*, which a date treats as it does one sender's messages. It keeps the latest closing by anyone else, so another stop wins, before or after the planned one. Timers can run out of order, so each actor logs the latest due time of a timer that has closed anything. An opening that was due no later than that has no plan.

| Option | Why not |
|---|---|
| Compare with the stop's setting | A resume that a later turn sets would undo a watchdog's stop of which it knows nothing. |
| Date the resume anew in the stop's turn | It must first be found fresh, and only a keeper knows that of a shared rule. |
| A plan for each closing and the openings after it | A turn's second pause would never end, since the first is then somebody else's. |

What failed on the way: most trips are dated only by their command, and the planned trip took the place of another's. The resume then undid both. The new test showed that, and a timer's closing now keeps that date first.

Tests: `decided::plans` in `crates/tidegate/tests/turns`, with trips, shared rules, gathered timers, takeovers, blackouts and timers that run late. `testing/bugs/stops/planned-times.py` runs in CI.

Cost: a small change in the log for each timer that closes something. 0.6.0 promised that no earlier timer opens a closing. A turn that sets a watchdog's stop, and an unrelated resume for later, now moves its machine then. Nothing can tell that from a pause, so the changelog has a step for it.
