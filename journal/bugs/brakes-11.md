# brakes-11: a gateway that got no more stops was not told

Status: fixed

Found by an independent test of the gateways (a model), and by another as clients-4. One whose key was revoked or rotated out was never told `Detached`. One that was replaced in a short fade was told up to 5 s late. See `testing/bugs/brakes/gateway-not-told-detached.py`, `testing/bugs/clients/shut-out-gateway-is-never-told.py`.

Cause: only `connect` read the link's refusals, and a gateway asked whether it still counted only in every fifth round.

Fix: the client is told of refusals, and detaches once all three replicas have refused it, or one has for a second while none is heard. A refusal is not authenticated, so it counts for nothing while a replica answers. Every round now asks. The node logs the name of a revoked key, and a client with no log of its own writes the reason to standard error.

Test: `client::a_gateway_whose_key_the_nodes_no_longer_take_is_detached`, `attaching::a_refusal_detaches_a_gateway_only_while_it_hears_no_replica`, `a_gateway_that_was_replaced_in_a_short_fade_is_told_within_a_round`.

Cost: each replica answers each of its gateways once a second. The mutant of the old rounds is replaced by one of the new.
