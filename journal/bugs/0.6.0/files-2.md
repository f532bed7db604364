# files-2: after the upgrade, older files still remove a rule that was applied under 0.6.0

Status: open

Found by an outside test of the fixes for files and `apply` (a model). `apply` lists the removal and exits 0, and a lift with no lock is delivered. An edit with a restart does the same. It is the rest of [applying-4](applying-4.md). By reading, [applying-2](applying-2.md) and [applying-8](applying-8.md) have the same gap.

Cause: `unseen_in` and `renew_rules` need `Past::Changed` and `Past::Replaced`, which 0.6.0 never wrote. They take the lack for "the same since version 1".

No fix has been tried. It has no test yet.
