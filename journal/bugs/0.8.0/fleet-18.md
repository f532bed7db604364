# fleet-18: after an edit at a full stop, `apply` of a stale file takes out a set that its user never saw

Status: open

Found in 0.8.0 by an outside test (a model). No fix has been tried.

- **Kind:** other. The set's buttons then stop nothing.
- **Takes:** No fault. One operator adds a set by `apply`, and later edits the sets at a full stop. Another applies a new setting from an older file.
- **Seen:** `apply` lists "leave out set terminal", does it, and exits with 0. A running cluster cannot get that name back.
- **Cause (read, and the control agrees):** `unseen_sets` (`crates/layout/src/past.rs`) checks only while `has_grown`. An edit of the actors or sets at a full stop resets that.
- **Same mistake elsewhere:** A cluster whose sets only edits have ever changed has no such check either.
- **Likely fix:** Check the sets whenever they differ from those of the first version.
- **Runs:** 4 of 4. The control passed 4 of 4.

Test: `testing/bugs/run.py fleet-18` is expected to fail.
