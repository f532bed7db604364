# winch-1: a restore after `--accept-loss` drops the rules that the backup has, or refuses the backup

Status: fixed

Found before the release of 0.9.0 by an outside test (a model).

A node is down while a rule is applied and a backup is taken. The other two are lost. After `--accept-loss` and a restore, the cluster ran the survivor's layout on the backup's data, and delivered a message that the rule forbids. If the missed change had added machines, `restore` refused the backup.

Cause: `Head::descends_from` compared numbers, and the version of a loss [skips 100,000](dock-1.md). So it seemed to descend from the lost nodes' versions.

Fix: a head lists the number of each version after which nodes were given up. It descends from no later version of the line that it left.

Cost: a few bytes in each head after a loss or a restore.

Test: `a_restore_keeps_the_rules_that_the_survivor_of_an_accepted_loss_had_missed` in `crates/tidegate/tests/commands`, and `testing/bugs/run.py winch-1`.
