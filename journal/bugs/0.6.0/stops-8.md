# stops-8: a `requires` on other actors let an old timer open an interlock

Status: fixed

Found by an outside test of rules and stops (a model). Rigs shared a lane for one, and carts had a `requires` of `exit` after `enter`. A rig's timer for `exit`, from before it entered, freed its place for a second rig.

Cause: a counting interlock goes in turn order if a `requires` has its `until` wait for its `after`, as in a bounded buffer. The compiler compared only the kinds, and `turn_order = false` could not undo it.

Fix: the `requires` must name all the interlock's actors and senders, and have its key. A stated `turn_order` always holds.

Test: `overdue::only_a_requires_on_the_same_messages_lets_an_old_timer_free_a_place` in `crates/tidegate/tests/turns`.

Cost: a buffer whose two rules differ in scope or key now needs `turn_order = true`.

Two more kinds of `requires` let the `until` run without having waited for its own place: a shared one beside an interlock on one actor, and one with a second `after`. They no longer imply turn order.

Test: `decided::openings::only_a_requires_that_binds_each_until_to_its_own_after_implies_turn_order`.
