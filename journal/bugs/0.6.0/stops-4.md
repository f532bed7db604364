# stops-4: after a shared interlock was narrowed, outsiders opened it

Status: fixed

Found by an outside test of rules, stops and brakes (a model). With `at_most = 2` and `paired_by = "@anyone"`, three rigs got in. A cart that the edit had taken out of the scope took no place, but its `exit` freed a rig's. An `until` at an actor that had lost that right opened a key that was closed after the edit.

Cause: both versions shared one cell. The old `until` patterns went on for every key, and the old `after` patterns did not.

Fix: each version has cells of its own, so only the new patterns free what is closed after the edit. The earlier version goes on for the keys that it holds, and an actor that has left both takes and frees places there. See [Versions of rules](../../rule-versions.md).

Test: `an_actor_that_has_left_a_shared_interlock_frees_no_place_that_was_taken_since` in `crates/sim/tests/synchronizers/edited.rs`, the swarm of edits, and on real processes `an_outsider_frees_no_place_in_an_interlock_that_was_narrowed`.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control. The same holds for its variant with `until`.

Cost: an outsider that enters a key which is still held from before the edit takes a place there, until that key has once been empty.
