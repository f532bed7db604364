# ledger-1: after a restore, a resume from the backup runs at a held machine

Status: fixed

Found by an outside check of records under restores (a model), in 5 of 5 runs. A pause's timer was in the backup, and the stop that had superseded it was lost. The resume ran, and its command was handed over.

Cause: a hold refused commands, but dated no stop.

Fix: a hold is dated as a stop of the whole actor. So it supersedes every resume that was set, armed or sent before it.

Test: `holds::a_resume_that_was_set_before_the_restore_does_not_run` in `crates/tidegate/tests/turns`.

Runs: on real processes the outside script, its control and `--restart` passed, once each.

Cost: a pause that was running at the backup now needs a resume.
