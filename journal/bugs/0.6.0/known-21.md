# known-21: with one node of three dead and another restarted, no layout can be agreed

Status: open

Found by the design of agreed layouts (a model). Its notes also said that nodes do not finish an `apply` that was killed.

Cause: a node that has restarted may have an old disk, and so may have forgotten its vote. And only the command knew of its second step.

Fix: in part. A first step is marked as one, and after 2 s the nodes take the second, once all that answer have both files and no zone has two that are silent. Revocations no longer wait for a vote. `key revoke` still said that nothing was changed when it got none, and now says whom it has told.

What is left is a safe wait. If the dead node and the restarted one had agreed on a version, and the second's machine was then rolled back, the two that run would see just what they see now. Keeping the vote in the copy too would help only if no whole machine were ever rolled back. That is the planted bug "no allowance for an old disk" of [the design](../../logged-layout.md#figures), which forked the layout at seed 8. The way out is to retire the dead node in both files.

Tests: `a_revocation_that_gets_no_vote_holds_and_does_not_say_otherwise` on real processes, and `own_files::the_nodes_take_the_second_step_of_a_command_that_died_but_not_without_a_zone`. `layouts::two_of_three_nodes_agree_though_one_has_restarted_since_the_third_died` is expected to fail.

Cost: none.
