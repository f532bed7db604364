# brakes-5: a safety command from an ordinary turn vanished

Status: fixed

Found by an independent test of the gateways (a model). A resume wrote to the endpoint while an ordinary turn was sending a stop there. The gateway got neither the stop nor "go safe". See `testing/bugs/brakes/safety-command-vanishes.py`.

Cause: the stop was rightly superseded, but nothing was put on its line in its place.

Fix: a new last variant of `LineChange` issues "go safe" for an overtaken command. The old variant replays as it did.

Test: `hand_overs::a_safety_command_that_a_safety_turn_overtakes_becomes_a_call_to_go_safe`.

Cost: a new variant in the log.
