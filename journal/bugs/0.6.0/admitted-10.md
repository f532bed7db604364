# admitted-10: one node that is left out of a restore undoes it for its shard

Status: partly fixed

Found by an outside test of admitted bugs (a model). A group was then half done, in 4 of 4 runs.

Cause: the longest log won, although two members said that they were copies.

Fix: the shard waits for an operator if the third member has commits that both copies lack. Choosing the copies unasked could destroy the only disk with confirmed turns.

Test: `going_back::a_node_that_is_left_out_of_a_restore_makes_its_shard_wait_for_a_choice` in `crates/tidegate/tests/turns`.

Runs: the case and its control passed, once each.

Cost: one order.

The test that is expected to fail is that of [mounts-7](mounts-7.md), `so_it_does_in_a_pair_whose_third_member_starts_late`.
