# brakes-18: a machine was reported as braked, though its gateway was handed nothing

Status: fixed

Found by an independent test of the gateways (a model). The gateway's program had hung, and a held button sent over 64 further stops. See `testing/bugs/brakes/braked-but-never-handed.py`.

Cause: the gate took a trip that it knew, and that no longer waited, for handed over. But it drops the oldest of 64.

Fix: the gate records each hand-over.

Test: `hand_overs::a_trip_that_a_hung_program_never_took_is_not_called_braked`.

Cost: none.
