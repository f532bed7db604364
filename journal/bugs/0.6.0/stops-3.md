# stops-3: after `members` were reordered, a group ran without one of them

Status: fixed

Found by an outside test of rules, stops and brakes (a model). A rule gathered one rig and one cart. `apply` swapped the two patterns while rigs waited, and two rigs hoisted with no cart.

Cause: a claim names its place by number, and the rule's id left out whom each place stands for. So the keeper mixed the numbers of both files.

Fix: the id covers the members' patterns, so claims of two versions never share a queue. That alone would have made `apply` refuse the edit, and the manual's way round, to remove the rule first, lets members run alone. So step 1 now has both versions, and a message that matches both joins the new one. A keeper that lacks a member's version holds it. It used to lend it a pass, with which it ran alone.

Test: `members_that_are_reordered_are_never_grouped_with_their_like` in `crates/sim/tests/synchronizers/edited.rs`, and the swarm of edits.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control.

Cost: during step 1, members whose shards have different files wait until those agree.
