# turns-10: a gateway that owed a default stop was barred when its trip was edited

Status: fixed

Found by an independent test of turns (a model). No command passed until it attached anew. The gateway of a retired actor likewise asked without end (zones-8). See `testing/bugs/turns/edited-trip-bars-gateway.py`, `testing/bugs/zones/retired-members-gateway-asks-for-ever.py`.

Cause: the default stop was refused for good, and only its command ends the debt.

Fix: the stop that the rules now declare takes its place. With none, or no actor, the leader issues a "go safe" that names the request.

Test: `attaching::a_gateway_that_owes_a_default_stop_is_not_barred_when_its_trip_is_edited`, `the_gateway_of_an_actor_that_has_retired_does_not_ask_for_default_stops_for_ever`.

Cost: none.
