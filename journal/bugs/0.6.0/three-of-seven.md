# three-of-seven: three nodes of seven restarted without a rule, and delivered an unlocked lift

Status: fixed

Found by a review of the causes of 0.6.0's bugs (a model). The agreed layout still had the rule.

Cause: a node served an edit of its own files at once.

Fix: it serves nothing until the others have answered, and then the agreed rules. See [A file is a proposal](../../files-as-proposals.md).

Test: `three_nodes_of_seven_that_restart_without_a_rule_deliver_nothing_that_it_forbids`, on real processes, and `own_files::nodes_serve_only_agreed_rules_and_no_edit_changes_what_it_does_not_touch`.

Runs: on the old code the first test's lift is delivered. The second passed 3,000 seeds.

Cost: after a full stop with edited rules or actors, no node serves until most have started.
