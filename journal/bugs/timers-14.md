# timers-14: after four hung safety turns, the actor's sound stops were missed

Status: fixed

Found by an independent test of timers and handlers (a model). The stops failed for 9 s, until the shard could go home. Script: `testing/bugs/timers/hung-safety-handler-blocks-stops.py`.

Cause: three stuck threads closed the whole latch on that leader.

Fix: they pause only the kinds that have hung, and only for a while, as in turns-9.

Test: `hangs::hung_safety_turns_of_another_kind_hold_up_no_stop` in `crates/sim/tests/contract`.

Cost: if the stop's own handler is the one that hangs, sound stops wait out its pause; a trip still brakes.
