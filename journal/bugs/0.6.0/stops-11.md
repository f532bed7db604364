# stops-11: after `at_most` was removed, a timer from before a closing opened the interlock

Status: fixed

Found by random edits in an outside test of rules, stops and brakes (a model). One holder had two places, and had set a timer for its `until` between them. After the edit the timer freed both, and the machine drove.

Cause: a rule that counts dates only a holder's first place. The edit kept that date, though one `until` now frees all places.

Fix: when a rule stops counting, each holder with several places gets the time of the edit as its date. A pass that was lent for an `until` before that opens nothing when it comes back. Dating every place as it is taken would be exact. But it adds a write to each such turn, and stored data has no such dates.

Test: `an_until_from_before_a_second_place_does_not_free_it_once_at_most_is_removed` in `crates/sim/tests/synchronizers/edited.rs`, and the swarm of edits.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control.

Cost: such a holder needs an `until` that was sent or set after the edit.
