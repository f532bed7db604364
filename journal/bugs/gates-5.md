# gates-5: a stop to an empty zone was dropped in silence

Status: fixed

Found by an independent test of the gateways (a model). The button's key named the actors' type, and the one actor to which an empty set's stop goes had retired. Or the key named only some who may join. The sender saw what it sees of a sound stop, and the next joiner drove in. Script: `testing/bugs/gates/retired-witness-forgets-stop.py`.

Cause: the key was checked against that one actor, whose type is forgotten when it retires. The answer was `not_a_member` before the key was looked at, and clients leave that out. A resume from such a key never counted either.

Fix: a stop counts for its set if the key names any who may join, and a resume if it names all, by the cluster file. One that counts for nothing is refused as `forbidden`.

Test: `stopped_sets::a_key_that_names_those_who_may_join_stops_and_resumes_an_empty_set` in `crates/tidegate/tests/turns`.

Cost: none.
