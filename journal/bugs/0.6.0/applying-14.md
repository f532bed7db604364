# applying-14: a rule that was put back in every file was not in force

Status: fixed

Found by an outside test of changing a cluster (a model). It was known before as known-36. `apply` had taken the rule out. After a full stop `check` listed it, and an unlocked lift was delivered.

Cause: the nodes' files had never lost the rule, so they were the same as old ones.

Fix: in part. `check`, which is the manual's first step, now fails if a node would ignore a synchronizer, and says to use `apply`.

Since 0.8.0 [the start says so too](../../founding-order.md#a-rule-that-is-put-back), in the log and in `status`, which fails if the file was rewritten. The rule still comes back only by `apply`: the same bytes on the same disks are also a power cut after an `apply`, which must change nothing.

Test: `a_rule_that_is_put_back_in_every_file_is_a_trouble_until_it_is_applied`, and `check_and_layout_know_what_a_restored_node_knows`. `own_files::a_rule_that_a_command_took_out_stays_out_after_a_restart_with_files_that_never_lost_it` plays the steps, which are also those of the power cut.

Runs: The finder's script and its control each passed once on real processes.

Cost: `check` fails on some old files on which a node does start.

Also weighed: taking any rules file whose text was never in force for new work, so that its synchronizers come into force. A file that is put back from version control has the old text, so that case would stay. And every edit of an old file would bring back rules that `apply` had removed, which is [applying-8](applying-8.md) again.

The finder's script was read again for a part that could be fixed. Its files are the old ones with a comment put in front, and it accepts a failure of `check`. To honour them, a node would have to take any new comment in an old file, such as the date that a deployment tool writes, for an order to bring back what `apply` removed.
