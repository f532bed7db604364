# brakes-14: replicas with a delivered stop told its gateway nothing without a leader

Status: fixed

Found by an independent test of the gateways (a model). After a blackout two replicas ran and were heard, and the gateway was told nothing for 10 s. See `testing/bugs/brakes/delivered-stop-needs-leader.py`.

Cause: a replica with no timeline sent nothing. Nor could one alone that did not know of the commit, since a voucher needs a second.

Fix: such a replica tells the gateway to go safe, which needs no time and no commit. The gateway does so once for each command that it lacks.

Test: `hand_overs::one_replica_that_returns_tells_the_gateway_to_go_safe_for_a_delivered_stop`.

Cost: a new word on the wire. With no leader, a gateway may go safe for a turn that never counts.
