# stops-9: splitting a watchdog lost its alarm

Status: fixed

Found by an outside test of rules, stops and brakes (a model). A machine fell silent, and `apply` moved it to a watchdog of its own with the same terms. It was never stopped. A separation that was split forgot its wait.

Cause: a rule that left the file finished what it had begun. One that stayed dropped the cells of actors that it no longer named, and the new rule started empty. By reading, the same happened if the first rule kept the actor but got a longer limit or another `until`.

Fix: where a new or edited rule relies on them, the earlier version gets copies of its cells, and goes on as a rule that has left the file. See [Versions of rules](../../rule-versions.md).

Test: `a_watchdog_that_is_split_raises_one_alarm_unless_it_is_answered` and `a_rule_that_is_split_off_holds_whatever_the_edit_lets_the_first_allow` in `crates/sim/tests/synchronizers/edited.rs`, the swarm of edits, and on real processes `a_separation_that_is_split_keeps_its_waits`.

Runs: the outside script showed it in 3 of 3 runs on 0.6.0. With the fix it passed, once, and so did its control. The same holds for its variant with a separation.

Cost: after a split, what the edit newly allows does not apply to keys that were held at the edit.
