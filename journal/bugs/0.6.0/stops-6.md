# stops-6: after `shared` was taken out, a lift ran on a revoked confirmation

Status: fixed

Found by an outside test of rules, stops and brakes (a model). A `locked` was sent before an `unlock`, and held until after the edit. It then permitted a lift.

Cause: the revocation's date stayed with the keeper, and a new rule on one actor took a missing date for no revocation. So did a rule that gained a `revoked_by` or an actor.

Fix: a rule that has not heard all earlier revocations dates its own start, and that counts as a revocation of every key. The date belongs to the rule, so other rules lose no permit by it. A new shared rule uses the same date, in place of one that counted for all of its keeper's rules. A rule on one actor that is only renamed has heard them all, so a pause that its stop had planned still ends.

Test: `a_permit_that_was_sent_before_a_revocation_is_void_under_any_new_rule` and `an_edit_revokes_no_permit_of_a_rule_that_it_leaves_alone_or_only_renames` in `crates/sim/tests/synchronizers/edited.rs`, and the swarm of edits.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control.

Cost: a permit that is on its way at such an edit is `Missed(Superseded)`. Each permit of a revocable rule looks up one more cell.
