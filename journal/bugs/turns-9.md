# turns-9: after three hung turns an actor was dead, in silence

Status: partly fixed

Found by an independent test of sets and turns (a model). Its messages were accepted and missed, its timer never ran, and `status` was healthy. Script: `testing/bugs/turns/three-hangs-kill-actor.py`.

Cause: an actor with three stuck threads got no more for the rest of the term. Admission did not ask, and no trouble was raised.

Fix: each hang from the third on pauses the actor, for twice as long as the last. Admission refuses what cannot outlast the pause, and `handler_hung` stands.

Test: `hangs::an_actor_whose_turns_hang_is_paused_openly_and_runs_again` in `crates/sim/tests/contract`.

Cost: an actor can hold more than three threads: one more for each doubling of the time, up to one an hour. Messages that were accepted before a pause can still miss.

That rest is open. Test, expected to fail: `open::admission::a_pause_for_hangs_makes_no_accepted_message_miss` in `crates/sim/tests/contract`.

Two fixes were judged by reading, and not built. To run all that was accepted before the pause lets one actor's backlog hang a thread for each message, up to the node's limit. To spare the kinds that have not hung leaves those of the same kind, of which nothing says whether they will.
