# admitted-24: after a restore, a lone replica's "go safe" was ignored

Status: fixed

Found by an outside test of what the manual admitted (a model). A gateway ran on through a restore. A stop was delivered, its leader was left alone, and the gateway was told nothing in 15 s, in 3 of 3 runs.

Cause: the gate dropped a warning whose number it had had.

Fix: a warning carries its command's [name](admitted-6.md), and is dropped only if the gate has had that very command, or has gone safe for it. A committed command that it never had, under a number that it has passed, counts as a warning too.

Test: `named_answers::a_lone_replica_s_warning_counts_although_a_restore_has_made_it_use_a_number_again` in `crates/sim/tests/contract`.

Runs: The test fails without the fix. The outside script showed the bug on 0.6.0, and now passes on real processes, as does its control.

Cost: one needless "go safe" if a stale replica speaks of a command that the gateway skipped, or had over 1,024 commands ago.
