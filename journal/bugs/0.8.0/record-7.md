# record-7: a stop that was never committed withdrew a committed command

Status: fixed

Found by an outside test (a model), in 3 of 3 runs, and by the audit's `false_supersession`. A leader ran a stop that was no trip, and was replaced before the turn was committed. The gateway had dropped an older command, and its actor was told `Missed(Superseded)`.

Cause: word of a withdrawal leaves at once, so that a stop does not wait for a commit to bar a move. The manual allowed that only for shared rules.

Fix: the manual, in `docs/gateways.md`. The product is unchanged. It errs on the safe side, the command's outcome is true, and holding the word back until the commit would let a move pass a stop for that long.

The audit's judge had two faults here, and one of them failed 1 of 5 runs of CI. It let a stop with no trip bar a command only if the stop had sent something or the command was a drive, though every stop does since 0.8.0. And it knew only committed turns. It now also counts an undone stop, safety command or unlock of the same actor, if that ran between the command's turn and its report.

Tests: `a_stop_that_sends_nothing_supersedes_only_its_own_machines_older_commands_even_if_it_is_undone` in `testing/audit/src/judge/tests/brakes.rs`, which also plants seven false supersessions, the two tests after it for an undone resume and an undone unlock, and `testing/bugs/run.py record-7`.
