# rules-11: an ordinary turn undid what a later stop had done to a safety timer

Status: fixed

Found by an independent test of the rules (a model). A turn that began before a stop and counted after it cancelled the timer that the stop had set. In timers-9 it replaced it, and in turns-6 it set one that the stop had cancelled. Scripts: `testing/bugs/rules/earlier-turn-cancels-stops-timer.py`, `testing/bugs/timers/earlier-turn-overwrites-stops-timer.py`, `testing/bugs/turns/earlier-turn-outlives-stops-cancel.py`.

Cause: changes to timers were applied in the order of the log, though such a turn is ordered before the stop.

Fix: a safety turn that meets an open ordinary turn logs which timers it has touched. An ordinary turn's change carries the version of the latch that it saw, and is dropped when it is applied if the timer has been touched since. That holds for a group's turn that another leader resolves. A timer that renews itself is not marked, or a long turn could never cancel it.

Test: the first two tests of `resetting.rs` in `crates/tidegate/tests/turns`. A first version of the group's test assumed that the group's turn always began first, which is not so; it now asks the turn what it saw.

Cost: a table, and about 15 bytes of log for each cancel.
