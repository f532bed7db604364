# vault-5: one unreadable state made every backup unfit for the program that the cluster ran

Status: fixed

An outside test found it, in 2 of 2 runs. The nodes served on that program and `backup` succeeded, but `restore` refused.

**Cause.** A start lets the program that last ran pass with a misfit. `restore` had no such rule.

**Fix.** The program that a shard had adopted passes, and `restore` names the first misfit of each such shard.

**Cost.** As at a start, two programs with the same types count as one.

**Test.** `the_program_that_took_a_backup_restores_it_though_it_rejects_a_state`, in `commands/upgrading.rs`.
