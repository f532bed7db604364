# halts-6: the upgrade, or a new actor with any new rule, stopped a resumed set again

Status: fixed

Found by an outside test of the fixes to holds and sets (a model), in 2 of 2 and 3 of 3 runs. It is what was left of [latches-8](latches-8.md), whose script had not been run again.

Cause: a resume with no digest counted as edited, and so did one whose takers changed together with the rules file.

Fix: that of [halts-4](halts-4.md). At the upgrade the trips are compared with [those that 0.6.0 ran](../../sets-remember-stops.md#edits-that-come-with-the-upgrade).

Tests: `edited_sets::trips::nor_does_one_that_comes_with_an_edit_of_another_rule` in `crates/tidegate/tests/turns`, and the case `unmoved` of `testing/bugs/turns/edited-in-the-upgrade.py`. Both outside scripts pass.

Cost: none.
