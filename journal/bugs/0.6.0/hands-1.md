# hands-1: on a slow link an old stop's trip still undid a delivered resume

Status: fixed

Found by an outside test of the fix for [connectors-4](connectors-4.md) (a model), in 3 of 3 runs. A follower was cut off from its peers. A second after a stop and its resume, a new gateway started 80 ms away, and the actor was stopped again.

Cause: a gateway that was asking to attach ignored older trips only for 250 ms, so that one with no quorum would still be braked. That guessed how long a welcome takes.

Fix: a trip that was surely sent before the gateway began to ask is never opened. It brings the first "go safe" forward instead. The 250 ms are gone.

Test: `open_trips::a_stop_from_before_a_gateway_asked_to_attach_costs_no_default_stop_however_slow_the_welcome` in `crates/sim/tests/contract`.

Cost: such a gateway gets "go safe" and not a `Trip`.
