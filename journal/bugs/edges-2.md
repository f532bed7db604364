# edges-2: a key for one set reached a former member with a backdated message

Status: fixed

Found by an independent test of the clients and keys (a model). Five seconds after a crossing, a send with `backdate_ms` was delivered where a plain one was forbidden. Script: `testing/bugs/edges/zone-key-reaches-former-member.py`.

Cause: the grant's test for membership went by the time of sending that the message claimed.

Fix: it goes by the present. Only the set's own broadcast reaches one that has left, for one second, since it may have been on its way. A declared stop has no such limit, as braking is safe.

Test: `crossings::a_key_for_a_set_does_not_reach_back_to_a_former_member` in `crates/tidegate/tests/turns`.

Cost: with such a key, a single message that arrives after its target has left is `Forbidden`, and so is a broadcast that arrives over a second after.
