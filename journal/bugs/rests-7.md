# rests-7: a member that is added to a set in the upgrade from 0.4.0 does not get the set's stop

Status: fixed

Found by a reading of the fix of [edits-1](edits-1.md) (a model), and not by a run. If a changing set is stopped, and an actor is added to its `members` in the same step as the upgrade from 0.4.0, that actor is not stopped. So its machine can move.

Cause: data from 0.4.0 does not say who the set's first members were, so all who are in the file are taken for them.

No fix was built. To take them all for added, as after other edits, would put back those who had left.

It was later confirmed on real processes, 4 times of 4. Fixed in 0.6.0: [what has no history starts safe](../safe-starts.md). Each listed member that has never joined or left counts as added, so none that left is put back. Test: `stored::a_listed_member_is_stopped_in_the_upgrade_from_0_4_0` in `crates/tidegate/tests/api`.
