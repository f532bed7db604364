# turns-9: after three hung turns an actor was dead, in silence

Status: fixed

Found by an independent test of sets and turns (a model). Its messages were accepted and missed, its timer never ran, and `status` was healthy. Script: `testing/bugs/turns/three-hangs-kill-actor.py`.

Cause: an actor with three stuck threads got no more for the rest of the term. Admission did not ask, and no trouble was raised.

Fix: each hang from the third on pauses the actor, for twice as long as the last. Admission refuses what cannot outlast the pause, and `handler_hung` stands.

Test: `hangs::an_actor_whose_turns_hang_is_paused_openly_and_runs_again` in `crates/sim/tests/contract`.

Cost: an actor can hold more than three threads: one more for each doubling of the time, up to one an hour.

## Messages that were accepted before the pause

These now run during the pause, unless a turn of the same kind from the same sender has hung. With six hung threads the pause holds them up too, so a backlog cannot take a thread for each message.

To run all of them would let one sender's backlog use up those threads. To spare only the kinds that have not hung leaves other senders' messages of the same kind.

Cost: an actor can hold six threads at once, where it held three.

Tests: `hangs::a_pause_for_hangs_makes_no_accepted_message_miss`, which was expected to fail, and the one after it.
