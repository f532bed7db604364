# records-3: after a restore from copies made node by node, keys of a shared rule were stuck

Status: fixed

Found by an independent check of records (a model). Every message with such a key was missed, on a cluster that `status` called healthy. Script: `testing/bugs/records/restore-leaves-shared-keys-stuck.py`.

Cause: the keeper's copy had a pass out for a claim of a term that the claimant's older copy never reached. A leader left such a pass to the later leader that it supposed. Likewise an older keeper never confirmed the return of a pass from a later term, so that was repeated for ever.

Fix: both answer, once they have committed an entry that they made after hearing the word. A leader that has been deposed cannot, so only one whose later term is gone does.

Tests: `restores::a_pass_for_a_claim_that_a_restore_has_undone_comes_back` and the one after it, in `crates/sim/tests/synchronizers`.

Cost: an empty entry for each such word.
