# carry-6: an old rules file kept a node from starting once a release had dropped a message

Status: fixed

Found by an outside test of what upgrades and restores carry over (a model). `apply` had removed the last rule that named the message, but the nodes' own files still had it.

Cause: `node` and `up` compiled those files before they looked at the agreed layout.

Fix: if the files do not compile, they compile what the node would run, and give the first error only if that fails too. `check` still fails, as it does for any synchronizer that a node would ignore.

The same test read a second way in which an upgrade refused a node that had run. This release computes a program's digest anew, so it did not know the program that 0.6.0 had last run. Data that this program could not wholly read, such as a timer with no handler, then stopped the start. A node now knows its program by either digest.

Tests: `a_replaced_rules_file_need_not_fit_the_next_release`, on real processes, and `stored::a_program_that_does_not_fit_its_data_is_upgraded_if_it_was_the_last_to_run`, on the archive of 0.6.0. Each fails without its fix.

Runs: the finder's script and its control each passed once on real processes.

Cost: none.
