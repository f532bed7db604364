# brakes-10: one actor's older command followed another's stop

Status: fixed

Found by an independent test of the gateways (a model). On an endpoint of two actors, a drive that a safety turn had sent 300 ms before a stop was handed over after it. See `testing/bugs/brakes/older-command-follows-stop.py`.

Cause: the gate compared only ordinary commands with other actors' lines.

Fix: a safety command that arrives after another line's, and is not surely from a later turn, becomes "go safe". Two that say the same both pass, as at a zone's stop or resume.

Test: `hand_overs::one_actor_s_older_safety_command_does_not_follow_another_s_stop`.

Cost: of two different safety commands that two actors send at about the same time, one may become "go safe".
