# fleet-5: for up to 8 s after `apply` changed the fallback nodes, no trip braked a zone that was down

Status: fixed

An outside test showed it in 4 of 4 runs that retired both fallback nodes, and in 2 of 2 that added the second zone.

**Cause.** Senders turned to the new fallback nodes at once, but a gateway called them only at its next round.

**Fix.** A gateway starts a round as soon as its fallback nodes differ from those of its last. That covers a new layout, and a fallback node that stops being a replica. It can do so only once it has the layout, which it hears of with its next call to a replica.

**Cost.** One more call for each such change.

**Test.** `a_gateway_calls_new_fallback_nodes_as_soon_as_it_has_their_layout` in `crates/sim/tests/contract/dead_zones.rs`.
