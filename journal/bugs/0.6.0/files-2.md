# files-2: after the upgrade, older files still remove a rule that was applied under 0.6.0

Status: fixed

Found by an outside test of the fixes for files and `apply` (a model). `apply` lists the removal and exits 0, and a lift with no lock is delivered. An edit with a restart does the same. It is the rest of [applying-4](applying-4.md). By reading, [applying-2](applying-2.md) and [applying-8](applying-8.md) have the same gap.

Cause: `unseen_in` and `renew_rules` need `Past::Changed` and `Past::Replaced`, which 0.6.0 never wrote. They take the lack for "the same since version 1".

Fix: a head now records that its past is whole, and that no command of 0.6.0 replaced a value. Without the first record, `apply` changes nothing that was not seen in its directory. Without the second, an edit of files that did not match the version in force only adds rules, and changes no live setting. Its `retired` marks count only if they leave too few nodes for a command, or beside a made-up node.

Rejected: searching for the old file among mixtures of the edited one and the agreed one, by the digest that 0.6.0 kept. It finds nothing if the edit and the command touched one rule, and would then take the lack for good news again. Rejected too: ignoring every mark, which breaks the manual's way out of a lost majority.

Test: `older_files_undo_nothing_that_was_applied_before_the_upgrade`, on real processes, with a rule, a setting and a mark, by `apply` and by an edit.

Runs: the test fails without the fix. The finder's script passed once in each form, and so did its controls.

Cost: on a cluster that was changed under 0.6.0, `apply` needs `layout` or `--base` more often. An edit that changes or drops a rule there needs the nodes' files to match first; `check` fails if it would ignore a synchronizer.
