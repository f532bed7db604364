# turns-8: trips went by the name on the wire

Status: fixed

Found by an independent test of sets and turns (a model). A stop that was sent as JSON under its type's other name tripped nothing, and a resume under the stop's name did. Script: `testing/bugs/turns/trip-goes-by-wire-name.py`.

Cause: a replica did not ask for the message's true kind, as a leader does.

Fix: it does.

Test: `stopped_sets::a_trip_goes_by_a_messages_true_kind` in `crates/tidegate/tests/turns`.

Cost: followers decode such a message too.
