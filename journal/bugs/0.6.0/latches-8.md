# latches-8: the upgrade, or one new candidate, stopped a resumed set again

Status: fixed

Found by an outside test of the fixes for stops (a model). One stop had two resumes, of which one had never been sent. A fix for [stops-7](stops-7.md) caused it, and no release had it.

Cause: any change in who has a stop counted as an edit of the trips.

Fix: at first, only a change that came with other rules files did. That caused [halts-4](halts-4.md), and left [halts-6](halts-6.md). The warden now compares each candidate's trips.

Test: `edited_sets::trips::a_new_candidate_undoes_no_resume` in `crates/tidegate/tests/turns`. It was not run without the fix. The outside script passes, also with `--edit`.

Cost: none.
