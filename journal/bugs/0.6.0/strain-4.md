# strain-4: one crane's slow stop handler gets its neighbours' stops refused

Status: fixed

Found by an outside test of overload (a model). 45 to 48 of 64 stops were refused as overloaded.

Cause: a handler's measured time and bytes were kept for each type and kind, and admission planned safety turns with them.

Fix: a safety handler's are kept for each actor, while they are over its budget. Ordinary handlers still share theirs, since a flood over many actors must be learnt from the first few.

Test: `slow_stops` in `crates/tidegate/tests/turns`.

Runs: the case that found it, once each with one core for each node. It showed under 0.6.0. Now no stop of its three zone stops is refused.

Cost: if every actor's stop handler is over its budget, a zone's first stops are accepted and some miss, where they might have been refused.

What this left was [waiters-6](waiters-6.md).
