# history-6: a timer that a stop held past its slack drove after a power cut

Status: fixed

Found by an outside check of a record under faults (a model). A `drive` timer of 5 s was set before a stop. Three hosts rebooted for 8 s, a resume followed, and the timer ran after 13 s.

Cause: after an outage of unknown length a timer waits out the rest of its time, so that it is never early. Its slack was put off with it, unless it had been due before the outage.

Fix: rules take its slack to have ended as soon as it truly can have. So it is missed if one has held it at any time since. A timer that nothing has held runs as before.

Test: `overdue::so_is_one_whose_slack_may_have_ended_in_a_full_outage_of_unknown_length` in `crates/tidegate/tests/turns`, with a local and a shared interlock.

Cost: after a short reboot, a timer that a rule held can be missed though its slack had not truly ended. Its actor is told.

That fix left a case: ordinary messages close and open a rule on one actor, and the leader changes before the timer rings. Only the old leader knew of the opening. It is now [logged while the actor has such a timer](../../late-timers.md).

Test: `timers::held::so_is_one_behind_an_ordinary_closing_whoever_leads_when_it_rings`. Cost: a cell for ten minutes, for each such opening.
