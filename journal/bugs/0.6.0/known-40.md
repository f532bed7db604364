# known-40: the first takeover under edited rules goes through all keys at once

Status: partly fixed

**Found by** an outside reading of the manual and the journal (a model). With tens of thousands of keys, that step can make a stop late.

**Cause.** Any edit made the next leader look at every key of every rule, twice.

**Fix.** The cells are counted by rule. A leader looks at keys only if the edit can change them: it removes their rule, changes whom that names or what it counts, or shortens a demand. So a new rule, or another time limit of a permit, costs no walk.

**What is left.** An edit that does change a rule with keys walks all the shard's, and logs each change, in one step. Stops write cells too, so [the revision cannot simply be sliced](../../long-steps.md).

**Test.** `largest::the_first_leader_under_edited_rules_goes_through_its_keys_in_slices` in `crates/sim/tests/contract`. Expected to fail: `open::steps::the_keys_of_a_rule_that_has_left_the_file_go_in_slices`.
